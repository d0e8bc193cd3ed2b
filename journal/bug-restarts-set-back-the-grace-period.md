# Restarts set back the grace period

- **Found by** a sweep of 2,593 schedules, as its only failure: `--seed 83000218 --validators 4 --studies --stalls`. One validator withholds its notices, and two restart every 2.7 s. A check-in of 4 s had not ended after 72 s. With a longer timeout the schedule passes.
- **Cause,** by the trace. A process that adopts its peers' due time before its timer starts neither loads nor charges the saved time limit. A later one that hears fewer than f+1 peers falls back on that record. Its used grace fell from 11 to 1.5 s, and from 17 to 4.7 s.
- **Open.** Such a timer should charge the record too. Starting it also changes the gateway's window and the resumption of uploads, so that was not tried.
- **Test.** `simulation.TestGracePeriodThatPeersHaveStatedOutlastsRestarts` expects the failure. It depends on the schedule's timing.
