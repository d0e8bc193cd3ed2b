# Restart loops prolonged the grace period

- **Found by:** A sweep of the simulator at a1302856: `--seed 9101395 --validators 7 --stalls --investigations --links`. It was not reproduced on real processes.
- **Symptom:** Two validators withheld their notices, and four others restarted every 2 to 2.7 s. Uploads of 4 s with a grace period of 16 s ended after 71 s.
- **Cause:** With fewer than f+1 running peers to state the deadline, only the stored time limit ends the phase. It was saved at most once a second, so each restart lost up to half of the process's lifetime.
- **Fix:** A timer that has resumed a stored time limit saves it from 200 ms on. That phase then takes 38 s.
- **Cost:** About seven more synced writes outside the event loop, in the first 4 s after a restart.
- **Test:** `simulation.TestGracePeriodEndsWhileMostValidatorsKeepRestarting` failed before.
