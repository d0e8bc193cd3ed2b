# A standby splits the repeated uploads after a silent failure

Fixed, except for a failure about 1 s before the upload deadline.

- **Found by** a model that ran `simulation.TestStandbySendsOneBatchAfterACrashOnASlowLink` with other seeds, and then tried the cause on real processes.
- **Symptom.** A validator's host fell silent at the upload deadline, just after the second of two uploads, on a link that needed about 4.5 s for a batch.
  The standby sent over 2 MB where one batch is 1.3 MB, and one or both updates were `late`, in 3 of 4 rounds. In the fourth, the failure apparently preceded the end of the upload.
  With earlier uploads or with SIGKILL, both were credited.
- **Cause.** Each silence timeout starts at the last byte of its connection. Heartbeats have a common phase, but responses do not, so workstations
  repeat their uploads up to 500 ms apart. The standby [waited 250 ms](bug-standby-splits-repeated-uploads.md).
- **Fix.** From 1.5 s after the deadline, the first repeated upload waits 750 ms for missing workstations, within the earlier bounds.
  The same script then showed one batch and both credits in 6 of 6 rounds.
- **Cost.** Beside a dropout, such a batch starts up to 500 ms later. That costs its credit if it would have arrived in the last 500 ms of the grace period
  and the gateway underestimates its time.
- **Open.** If the host fails about 1 s before the deadline, one workstation misses a heartbeat before it and repeats at once, while another
  [waits for the silence timeout](bug-repeated-upload-halves-a-slow-link.md). With batches of about 6 s, a failure 0.6 to 0.9 s before the deadline cost credit in 4 of 4 rounds on real processes.
- **Failed attempt.** An upload that was repeated before the deadline waited until 2.75 s after it. In virtual time both were then credited, but beside a dropout
  a batch of 8 s lost its credit, which is promised. The standby cannot tell the two cases apart. Letting the workstation announce itself during its wait was not tried.
- **Tests.** `gateway.TestRepeatedUploadsShareOneBatchAfterASilentFailure` and `TestWaitForADropoutAfterASilentFailureIsBounded`.
  `TestUploadsRepeatedBeforeAndAfterTheDeadlineAreCredited` is the expected failure, and `TestUploadRepeatedBeforeTheDeadlineIsCreditedBesideADropout` fails with the attempt.
- **The simulated test** passed only by its seed. The simulator kept sending a crashed process's queue, and each workstation noticed the crash at its own time within 1 s,
  which split the batch in 3 of 40 seeds. A real crash closes all sockets at once. The test now has 20 seeds, `CancelsTransfersOnCrash`, and `SynchronizesCrashDetection`,
  with which all workstations take the full second. Each seed fails without the standby's wait.
