# A gateway that crashed over 3 s before the upload deadline was not awaited

- **Found by:** a model's trial of the [fix for short crashes](bug-short-gateway-crash-loses-credit.md) on real processes.
- **Symptom:** A member's gateway without a standby was killed 6 s before the deadline, and started 1 s after it. Its workstation's update was `late`.
- **Cause:** Validators waited only for a gateway whose last heartbeat was within 5 s of the deadline.
- **Fix:** They wait for one that was connected when the uploads began or later, as they did for a hospital with a standby. It must have stated the round in a heartbeat.
- **Cost:** A gateway that fails for good during the uploads, with a missing workstation, delays that one round by the grace period. The close bound includes it.
- **Tests:** Four cases of `deadline.TestUploadIsRepeatedAtAGatewayThatRestartsWithinTheGracePeriod`.
  `TestGatewayThatCrashesDuringTheUploadsIsAwaitedForTheGracePeriod` replaces a test that required no wait after such a crash, and bounds the delay as tightly.
  `TestGatewayThatCrashesBeforeTheUploadsIsNotAwaited` covers an earlier crash.
