# A standby that had refused an upload as late was not asked again after the validator's crash

- **Found by** a model's trial of deadlines on real processes.
- **Symptom.** A workstation also uploaded to the standby while its validator held the update, and the standby refused that at the deadline.
  The validator then crashed. The others waited the whole grace period, but the outcome was `late`.
- **Cause.** The refusal counted as final, although the standby accepts an upload with `IsRepeated`. The wait for its proof took another 3 s.
  The trial's second upload came from a [rule that is removed](bug-standby-halves-a-slowed-link.md), but an attempt's deadline can cause one too.
- **Fix.** While the other own gateway has the update, a light gateway's `late` for an upload without `IsRepeated` is provisional. The workstation
  requests no proof of it, and discards it once that gateway fails.
- **Test.** `failover.TestStandbyThatHasRefusedAnUploadGetsItsRepetition`.
