# Reordered heartbeats made a light gateway discard check-ins

- **Found by:** A sweep of the simulator at 40afe5a4: `--seed 8101256 --validators 7 --members --links`, and
  `--seed 8102976 --validators 4 --members --links --investigations`. It was not reproduced on real processes.
- **Symptom:** A healthy member's gateway logged that the validators no longer state finalized check-ins, and refused the roster for
  over 3 s. With a `submit_timeout` of 4 s, its workstations lost their credit.
- **Cause:** Two faults in the [detection of lost check-ins](bug-light-gateway-keeps-lost-check-ins.md).
  1. A heartbeat that a later one had overtaken counted as a denial of events. Both seeds finalize the roster just before the periodic
     heartbeats, and f liars need only one such denial.
  2. After the false alarm, the events returned only after the gateway's next periodic heartbeat and then the validators': up to 4 s.
- **Fix:** A heartbeat with fewer events counts only 500 ms or more after the validator's largest count first arrived. A gateway that
  discards events sends a heartbeat at once, and each validator answers it with the events.
- **Cost:** A loss within those 500 ms is detected one heartbeat later. A validator sends each gateway at most one more heartbeat and
  report for each heartbeat interval and each change of the phase or its timer. If that answer is spent, the events return within 2 s.
- **Tests:** `light/reordered_heartbeats_test.go`. Both seeds pass at 40afe5a4 with the fix.
