# Restart loops kept an idle round open

- **Found by:** A sweep of the simulator at afc3429c: `--seed 54000800 --validators 4 --stalls --policy differential`. It was not reproduced on real processes.
- **Symptom:** A vote had raised the budget, and the hospitals' acceptances waited for the end of a round without a check-in. One validator withheld its
  notices, and two restarted every 2 s. The round never ended.
- **Cause:** The idle timeout, here 2 s, counted from the start of the process. So did the wait for a gateway that announces work, the period of a round
  with too few workstations, and the due time of an idle study. The stored time limit covers only a timer that has started.
- **Fix:** While a round has no check-in or must abort, the timer saves its age and its idle time, and the next process continues from them.
- **Rejected:** Joining f+1 ordered notices, because only one honest validator kept running. The wall clock, because an outage or a clock step would count as age.
- **Cost:** A synced write outside the event loop after each second of such a round, and after 4 s at intervals that grow by a third. A process that lives for less than 1 s saves nothing,
  which is a [known issue](../docs/known-issues.md): restarts every 0.9 s held a round for all 40 s of a test, and restarts every 1.2 s did not.
- **Tests:** `simulation.TestIdleRoundEndsWhileValidatorsKeepRestarting` and `deadline.TestRestartsDoNotProlongARoundWithTooFewEnrolledWorkstations` failed before.
  `deadline.TestRestartsDoNotProlongAnIdleRoundBesideAFaultyBusyGateway` fails if only the age is restored. No test covers the idle study.
