# Uploads restart from the first byte, and their connections stall

- **Found by** `ten-times`, whose workstations logged thousands of failed attempts, and whose validators did not answer the runner for up to 7 s ([earlier work](bug-uploads-congest-the-local-network.md)).
- **Symptom.** A lost connection cost the whole update again, on the link whose congestion had ended it. After the deadline it could cost the credit.

## Method

One hospital's workstations ran as `fedledger-bench hospital --external-validator` in one network namespace, and four validators in another. Between them, a program forwarded the packets of two TUN devices with a rate, a drop-tail queue, losses and pauses.
The kernel had no `netem`, and refused CUBIC in a namespace, so all runs use BBR. They shared 6 cores, at load averages of 50 to 400. *Before* is 46c444ff.

## Causes

**The link was already full.** With 400 workstations on 1.75 Gbit/s and a queue of 60 packets, the uploads took 1.1 times the link's time before any change. So this work saves packets and credits, and little time.

| Cause | Evidence | Fix |
|---|---|---|
| The limit applied only to new uploads, so the first 64 to 128 overflowed the queue until they ended | A trace of the limit: 109 ran at the first congestion | The uploads beyond the limit *pause*: the gateway stops reading them. An overdue one never does |
| 24 windows of 64 KiB are 125 ms of a link of 100 Mbit/s | A third of the segments were retransmissions there | After a congestion, the windows share 10 ms of the best total rate. Each keeps 4 packets, and 25 Mbit/s at its round trip |
| A heartbeat waits behind TCP's backoff once its acknowledgements are lost in the full queue | `ss` showed `cwnd:1 backoff:3` and 168 unsent bytes. In another run with nine silences of 3 s, `/healthz` on the validator's side took at most 12 ms | The two above, and resumption |
| A gateway dropped the bytes of a lost connection | 540 to 745 MB crossed for 380 | *Resumption* |
| An upload in TCP's backoff outlasted `grace_period`, while its heartbeats arrived. Only hospitals of 64 had a rule for that | 2 of 7 credits lost, when two connections lost their large packets for 9 s | On a local network, a Linux client leaves the connection after 4 timeouts in a row. All 7 were credited |
| Trickling uploads lowered the mean rate, from which the limit follows | 256 others ran in the model, with 64 or 100 trickles first | Uploads below an eighth of the mean do not count in it. At most 128 others ran in 108 mixes |

So the validators of `ten-times` probably did answer, and the runner's connection was in backoff. A kernel before 5.14 cannot unlock a small receive buffer, and now gets the largest one. Only a simulated refusal of the option tested that.

## Resumption

A workstation gives each gateway a random `UploadID` for one submission. A request with it replaces the earlier one, and gets the number of bytes that the gateway has kept, in steps of 512 KiB.

| Concern | Answer |
|---|---|
| Masks | The workstation sends a part of the same masked bytes. A false offset shows a gateway less than it may have anyway |
| Receipts and the sum | The digest covers the bytes of all connections, and the workstation countersigns only its own. A complete update is continued once, so a corrupted one can be replaced |
| A standby that holds a workstation's key | It does not know the ID at the validator |
| Memory and disk | One kept upload for each workstation, for 30 s. Its next upload frees it |
| A second batch | An update that is in a batch in progress waits for that batch's end |
| The hold of a due phase | H is unchanged. A late request needs a further step, or uses the one repetition that it had before |

**Cost.** A workstation that crashes in its upload holds a due phase for 1 s, or 4 s once 64 have uploaded together. A hung one could already hold it for `grace_period`.

## Runs

Runs alternated, except that those of the last row partly ran at once. Semicolons separate the builds, before and after.

| Link and load | The link's time | `ingest_s` | Retransmitted segments, thousands | Failed attempts |
|---|---|---|---|---|
| 1.75 Gbit/s, MTU 60,000, 380 updates of 10 MB | 17.4 s | 19.7, 18.5, 19.7; 18.7, 19.5, 19.1 | 6.4, 4.6, 4.7; 3.8, 3.1, 2.9 | None |
| 1.2 Gbit/s that pauses half of the time, 5 MB | 25 s | 34.6, 27.3, 28.5; 27.6, 31.6, 29.5 | 4.8, 3.0, 3.9; 2.8, 3.7, 2.7 | 8, 1, 9; none |
| 100 Mbit/s, MTU 1,500, 1 MB | 32 s | 33.3, 34.8; 32.6, 32.5 | 117, 106; 21, 18 | 50, 62; 1, 0 |
| 2 Mbit/s for each connection, 4 MB | 16 s | 25.5; 23.2 | 0.3; 0.3 | None |
| The same with an outage of 4 s | 20 s | 39.3; 38.0 | 3.9; 3.8 | 625; 380 |
| 200 Mbit/s with two outages of 4 s, 19 updates of 20 MB | 23 s | 29.3 to 38.2 in four runs; 23.7 to 23.9 in six | 4.4 to 8.4; 2.0 to 4.1 | 19 or 20; 19 |

The last row is the gain of resumption, because a hospital of 20 has no limit. On 100 Mbit/s, pausing and resumption alone left 104,000 retransmissions, so the gain there is that of the windows.
On 1.75 Gbit/s, resumption alone left 6,400 in one run, and the windows keep their size, so the gain there is that of pausing.

At 292f33fd, `ten-times` ran on 120 machines with every credit. No validator was unresponsive, `/healthz` took at most 2.1 s, and 0.15% of the segments were retransmissions.

## What failed

- **The first version lost 2 and 3 credits in the last row.** Its uploads ended sooner, so nothing kept the phase open for the connections in backoff. Two of the four runs before lost one credit too.
  The rule for 4 timeouts followed. It did not fire in the six later runs, so only the run with dropped packets shows its effect.
- **A second lost connection cost the credit,** as a model's trial of two resets found. The client's backoff of up to 2 s outlasted the gateway's wait, or the update went to another hospital from its start.
  An own gateway that keeps a further step now gets no backoff, and all rounds were credited.
- **An abandoned request could arrive after its repetition, and replace it.** That is the likely cause of a few refusals as "replaced". A silent upload now resets its connection.
- **Not built: closing a stalled upload at the gateway in a small hospital.** The gateway cannot tell a backoff from a workstation without processor time, which a handshake would slow further.
- **Still open: random loss counts as congestion.** With 15% of it, the uploads took 19 s before and 21 s after, on a link that needs 10 s.

## Tests

`core/gateway/upload_resumption_test.go`, the later seeds of `TestNoRequestSequenceEndsAGatewayOrChangesTheSum`, `TestCongestionPausesTheUploadsBeyondTheLimitUntilEarlierOnesEnd`, `TestPausedUploadContinuesInTimeForTheLastBatch`,
`TestWindowsOfACongestedLinkTogetherHoldItsQueueTime`, `TestUploadLimitUsesSlowLinksAndSparesAFullOne`, `TestOnlyAnUploadLeavesAConnectionThatBacksOffWhileHeartbeatsArrive` and `TestUploadReturnsAtOnceToAnOwnGatewayThatKeepsAStepOfEachConnection`.
