# A step of the wall clock postponed a checkpoint signature

- **Found by** a model's reading of the code. It was not shown on real processes.
- **Symptom.** After a step back, a deferred signature would reach the other validators with the retry after 1 s, instead of within 0.5 s.
- **Cause.** `Time.Truncate` strips the monotonic reading, so the due time was compared by the wall clock.
- **Fix.** The due time is the current time plus a delay.
- **Test.** `checkpoint.TestDeferredBroadcastFollowsTheMonotonicClock`.
- **Cost.** None.
