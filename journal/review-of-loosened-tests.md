# Review of four loosened tests

Each of these tests was relaxed after it had failed. A model that had not changed them judged whether the test or the system was wrong.

| Change | Wrong | State |
|---|---|---|
| The queue of ten gateways on one link, from 200 to 500 ms | The system | Open. The limit is back as an expected failure |
| A joining validator counts as connected 6 s later | The test | Kept |
| Leaving a gateway that withholds a batch, from 10 s to 150 s of 200 | The test | Kept |
| The attack week at `min_survivor_fraction` 0.05 | The system | Open, with an expected failure |

**The pacing queue** (`pacing.TestTenGatewaysShareOneLink`). The limit doubled when a change took the queue from 153 to 248 ms. It has since reached 430 ms unnoticed,
which exceeds the view timeout of 400 ms. A queue never takes a gateway's rate below its floor, and a throughput of 90% of the floor counts as all of it.
That allows an excess of 10% over the batch's 4.7 s. Four fixes failed, so 500 ms stays as the limit that fails the build:

| Change of `pacing/floor.go` | Longest queue from the third round, ms |
|---|---|
| None | 430 |
| The floor never rises beside other traffic | 346 |
| It rises only at a throughput of 98% of it, or 100% | 407, 377 |
| It falls below a throughput of 97% | 452 |

**The joining validator** (c82610c). With a genesis file that is over an hour old, it waits 5 s for proofs of later epochs if a peer is down. Without that wait the keys
of an ended epoch could make it finalize a forged block. The simulator already allowed the founders the same 6 s, and allows nothing for a recent file.

**The withholding gateway** (`workstation.TestUploadLeavesAGatewayThatSendsHeartbeatsOnlyAtItsDeadline`). A workstation cannot tell it from an honest gateway on a slow link.
The early failover [cost such a hospital all its credit](failover.md#two-rules-instead-of-six-detectors), which is promised, while a fast receipt behind a faulty gateway is not.
The test still requires the receipt within the phase, and its time to half a second.

**The attack week** (`round.TestAttackersVoidFewRoundsOfAWeek`). For its own claim, the number of skipped rounds, 0.05 is the stricter setting: the mean rose from 30.2 to 38.1.
But the change hid the aborts at the default. They are an [open fault](bug-open-limits-of-investigations.md), which `TestSuspendedHospitalsDoNotAbortARoundWithFewWorkstations` shows.
