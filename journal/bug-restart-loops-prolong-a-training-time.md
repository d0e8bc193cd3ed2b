# Restart loops prolonged a long training time

- **Found by** the simulator with `--studies --max-training-time 4m --stalls`, seeds 2 and 17. It was first put aside, in the wrong belief that no regular sweep has that combination.
- **Symptom.** While two of four validators restarted every 2 s and a third stated no deadline, check-in went on for minutes after the due time.
- **Cause.** Each process loses what it has not saved of the round's age and of its time limit, here a quarter. Both covered the whole training time, so the loss grew with it, although the task's own time was right.
- **Fix.** An idle round is also due by the task's time. A saved time limit is at most two `check_in_timeout` beyond that time.
- **Cost.** A restarted validator forgets by how much an outage had moved its check-in deadline. It still runs a whole `check_in_timeout`, unless its time limit is used up.
- **Test.** `light.TestRestartLoopDoesNotProlongATrainingTime`: a training time of 5 minutes with a check-in had no end after 15, and now ends after 6m21s.
  Its case without a check-in passed before too; seed 17 with `--max-training-time 3h` shows that half of the fix.
