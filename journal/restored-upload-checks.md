# Restoring the checks of sealing and uploads

A model's review listed tests of sealing and uploads that had been loosened or deleted.

| Check | Result |
|---|---|
| The upload limit allowed 128 and 400 uploads instead of 96 and 304 | **Restored,** with the later, stricter times. The limit doubled at each step. It now grows by 32 at first and then by at most 100, or by 64 while the total rate rises, and never exceeds the former rule |
| The last receipt among many members took 2.3 and 5.6 s instead of 1.5 | **Restored,** at 1.35 s. The longer pause now applies only while two or more workstations are missing |
| A stalled repeated upload delayed a batch by 10 s instead of 1 | **Restored** for a batch of at most 3 s with a free slot. On a slower link it stays 10 s, because a second batch may not fit the bound |
| `TestLostUploadIsRepeatedAfterALongLossOfQuorum` | It is the case of one minute in `TestLostUploadIsRepeatedAtARestartedGateway`, which also requires the flag of a repeated upload |
| Two tests of a gateway that stays down | That workstation no longer waits, since any validator takes its upload. `TestWaitForAGatewayThatStaysDownEndsWithTheRefusalsOfARepeatedUpload` requires the end within 1 s, after exactly f+1 requests |
| One slow hospital beside a bare quorum may take 15 s instead of 12 | It needs over 14 s, because its slow workstation answers two drafts. The test now also requires that workstation's credit |
| With a wrong estimate of 30 s, the first receipt takes 19.9 s instead of 5.1 | **Open,** with an expected failure. See below |

**The upload limit.** Steps alone left mixed slow links at 290 uploads, and 1.64 times the time without a limit. Following a rising total with the full step ran 324 on a link that 200 fill. No run on many machines has used the new rule.

**The last workstation.** A model of the rule had 300 hospitals of 20, 5% dropouts, and 3 to 20 clumps of arrivals within 2 to 20 s. The batches rose by at most 5%, from 325 to 342, and the mean wait for the last receipt fell by up to 45%.

**The wrong estimate.** The attempt sealed as on a fast link until a batch had been slow, unless the approved rate was slow too. It restored the batches of 5, 5 and 4, and failed four tests of long batches:
their gateway has the same estimate and approval, and must wait. Twelve steady arrivals then took six batches instead of two. Before its first batch, a gateway cannot tell the two cases apart.

## Tests that could not fail

Twenty-one rules of the pausing, the windows and the backoff were reverted one at a time. Eight passed all tests of their package's uploads, and each now fails one:

| Reverted rule | Test |
|---|---|
| A pause is no stall, counts as progress, and spares separate links | `TestPauseDoesNotCountAsAStall`, `TestPausedUploadCountsAsProgress`, `TestStallsPauseNoUploadOnSeparateLinks` |
| The body passes its share of the window on | `TestWindowsOfACongestedLinkTogetherHoldItsQueueTime` |
| The server limits the window, and shares it at the start and at each heartbeat | `TestWindowOfAnUploadIsSetAtItsStartAndAtEachHeartbeat`. It counts the queries, since its connection has no socket |
| The workstation reports an upload's progress to the failover | `TestUploadStaysAtAnOwnGatewayThatKeepsAStepOfEachConnection` |
