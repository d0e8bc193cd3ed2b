# The countersignature timeout ignored pauses of the grace period

- **Found by** a model's review, and shown in virtual time.
- **Symptom.** After a suspension of two validators for 30 s, a workstation that countersigned in 1 s was removed from the last permitted batch.
- **Cause.** The drafts share the first half of the grace period, which the gateway counted from the deadline. That left the minimum of 250 ms.
  The longer timeout beside slow colleagues had the same error, so of two workstations that took 2.5 and 3.5 s, the second lost its credit.
- **Fix.** The gateway takes the used part of the grace period from the heartbeats of f+1 validators.
- **Failed attempt.** Counting the pauses during an overload too made room for further drafts, and failed `TestOverloadedWorkstationsAreCreditedWithOneCountersignature`.
- **Cost.** During a pause, a silent colleague delays a draft as long as without one.
- **Tests.** `deadline.TestPauseOfTheGracePeriodDoesNotShortenTheCountersignatureTimeout` and `TestPauseOfTheGracePeriodDoesNotShortenTheTimeoutOfSlowWorkstations`.
