# A second failure cost remote uploads their credit

Found by [a model's trial](trial-of-deadlines.md) in the simulator. The bound H allowed for one copy of the uploads of a hospital without a gateway.
Both tests give that hospital 24 uploads that need 85 s on its link, and fail the validator that takes them.

| That validator | Lost | Cause | State |
|---|---|---|---|
| Stops sending at the deadline, and still receives | 12 | The first uploads went on beside their repetitions, and halved the link | Fixed: a workstation cancels an incomplete remote upload when it replaces it because of silence. `simulation.TestUploadsToAFailedRemoteGatewayDoNotShareTheLinkWithTheirRepetitions` |
| Crashes 70 s after the deadline | 16 | All uploads start again | Fixed: the failure restarts the bounds. `simulation.TestRemoteUploadsAreRepeatedAfterALateSecondFailure` |

The simulator's workstations all select one gateway. Real ones spread over three, so a failure repeats a third of the uploads.

## The kind

The bounds counted from the deadline, while a workstation's work starts again with each failure. Three more cases had that cause:

| Case | Test |
|---|---|
| f gateways fail in a row under one small upload, 11 s apart | `deadline.TestUploadIsCreditedAfterFailuresOfFGatewaysInARow` |
| The same under a check-in | `deadline.TestLiarsThatFeignFailuresAddAtMostOneBound` shows that its bound restarts |
| A standby returns 50 s into remote uploads of 85 s. The workstations cancel them, and its own bound had passed | `simulation.TestPhaseWaitsForAnOwnGatewayThatReturnsLateInRemoteUploads`. A standby now gets the time of the remote uploads, as its validator did |

A trace of the first fix showed that a gateway that returns so late knows nothing of the longer bounds. It sealed each update at once, 13 batches for 24, until its slots were spent and
the rest went back to other hospitals. An update that arrives after the gateway's last seal time now waits up to a quarter of `grace_period` for others, which makes it one batch.

## Credit against the liars' hold

A workstation's link carries one copy at a time, so k failures just before the end of an upload need k+1 times its time. Liars can send exactly the messages of
those k validators and of the hospital without a gateway. No rule therefore keeps all credit under f crashes and keeps f liars below f times the upload.

| Option | Crashes that cost credit | Longest hold of 19 liars at 1 Gbit/s and 100 Mbit/s, calculated |
|---|---|---|
| One bound, as before | A second one, late | 26 s, 97 s |
| Seal complete uploads at intervals, and add the time of one interval for each failure | None | About 5 and 10 minutes, and more batches on every downlink |
| Restart it once for each hospital, as built first | None | 9 and 32 minutes |
| **Restart it at most one bound past the deadline** | One that comes later than that, during a repeated upload | 52 s, 194 s |

The first design, commit 03d903e2, put credit first. It let liars stretch a round over four periods, so the close bound no longer said anything useful. With the limit, a request survives
any number of failures within the first bound, which includes the first failure at any time of its upload. A suspended hospital restarts nothing, and a member did not [at first](bug-restarted-member-gets-no-new-bound.md). Failures at the same time cost one restart.

The first version counted every gateway that was not drained. Restarts of idle validators beside one liar then moved the close by 3 s, which
`TestRestartsMoveNeitherTheDeadlineNorTheGracePeriod` forbids. Only a gateway whose last heartbeat in service was busy counts now.

The simulator's check of the close bound first took the restart from the schedule's faults. That allowed it for members and idle gateways, and missed a liar that feigns a failure (members' seed 302).
It now reads the failure from the heartbeats that honest validators receive.

## Sealing at intervals

A model's review listed the limit above as a weakened promise. With a failure each minute, 8 of the 24 uploads lost their credit, because each failure repeated all of them.

The table's second option had bundled two things. Sealing at intervals needs no further time in the bound: it makes a failure cheap, so that the existing restart covers many.
After the deadline, a gateway now seals its complete remote uploads once the oldest has waited for the remaining time divided by the free slots, and at least 5.25 s and one batch. The last slot stays for the end.
All 24 are then credited (`simulation.TestRemoteUploadsAreCreditedAfterFailuresBeyondTheFirstBound`, and a mutation). No liar's hold changes, and a round without remote uploads past the deadline has no further batch.

**Cost.** Up to 11 more batches for each gateway that takes such uploads, within its existing limit.

**The unconditional promise is impossible at this hold.** Take one small update, and let gateways fail in turn while they hold it. Each failure takes a silence timeout of 3 s to detect, so 19 need 57 s.
19 liars can send exactly those messages, and today they hold for at most 38 s. The condition is therefore now on the time that the failures take, and no longer on when they come.
