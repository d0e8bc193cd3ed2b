# A standby split simultaneous repeated uploads into several batches

- **Found by** a model's trial of gateways on real processes.
- **Symptom.** A validator was killed 0.3 s after the deadline with two punctual updates, on an uplink that needed 5 to 8 s for a batch.
  Both workstations repeated their uploads at once, and one or both were `late` in 6 of 6 rounds, although one batch fits the grace period.
- **Cause.** After the deadline the standby sealed the first complete upload alone, unless it was short of slots. The batches shared the link.
  A restarted gateway used the same rule.
- **Fix.** While workstations are missing, a batch of only repeated uploads waits until no upload is in progress and none has begun for 250 ms.
  It waits at most 1 s, and at most half of the time that the batch would leave of the grace period. An ordinary update or a rebuilt batch does not wait.
  With the trial's script, the standby sent one batch and all updates were credited in 4 of 4 such rounds, and in 3 of 3 with a dropout.
- **Cost.** The batch starts 250 ms later if a workstation has dropped out, and 1 s later if one uploads slowly. That can cost the credit
  of a batch that would have arrived in the last 250 ms or 1 s of the grace period, if the gateway underestimates its time.
- **Limit.** Uploads that are [further apart](bug-standby-splits-uploads-after-a-silent-failure.md) still cause a second batch. A longer wait would lose the first one on a link that has become slower.
- **Tests.** `gateway.TestRepeatedUploadsShareOneBatchAfterTheDeadline`, `TestWaitForRepeatedUploadsIsBounded`,
  `TestRepeatedUploadDelaysNoOrdinaryUpdate`, `TestSixteenFaultyColleaguesCostNoRepeatedUpload` and
  `simulation.TestStandbySendsOneBatchAfterACrashOnASlowLink`.
