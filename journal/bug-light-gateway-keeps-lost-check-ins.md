# A light gateway keeps lost check-ins (open)

- **Found by:** A model's trial in which all validators returned to backups of the current round from before its check-ins.
- **Symptom:** Members' workstations lose that round. If no other workstation checks in, the round does not end, and nothing reports it.
  A restart of the members' gateways resumes it.
- **Cause:** The gateway answers from its view of the lost events. A workstation repeats its check-in only after a failed attempt, and its
  connection to the gateway never fails.
- **Status:** Not fixed. No checkpoint certifies a check-in, so a halt could be false within the fault limit. The gateway must instead
  rebuild the round's view and fail its waiting requests.
- **Test:** `light.TestGatewayRepeatsOrReportsLostCheckIns`, an expected failure.
