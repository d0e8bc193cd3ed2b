# A light gateway kept lost check-ins

- **Found by:** A model's trial in which all validators returned to backups of the current round from before its check-ins.
- **Symptom:** Members' workstations lost that round. If no other workstation checked in, the round did not end, and nothing reported it.
  On real processes that takes disk snapshots. `validator backup` saves no share key, so after `validator restore` the round aborts for all.
- **Cause:** The gateway answered from its view of the lost events. A workstation repeats its check-in only after a failed attempt, and its
  connection to the gateway never failed.
- **Fix:** Until it has verified the roster, the gateway counts the validators that state fewer events than before, or other ones. At f+1 it
  follows the round again from its first event, and refuses the roster request of each workstation that is then not admitted.
- **Rejected:** A halt with a report. No checkpoint certifies a check-in, so it could be false within the fault limit.
- **Cost:** One restarted validator and f liars can cause that without a loss. The workstations then repeat their check-ins.
- **Tests:** `light/lost_events_test.go`.
