# How short a liar's hold can be

A model's review noted that the close bound and one liar's hold had grown with the [drained gateways](drained-gateways.md), and asked whether evidence of progress can shorten them.

**The worst case cannot shrink without losing credit.** A faulty hospital has the keys of its gateways and workstations, and its own updates. So it can run the honest code and send exactly the messages of a healthy hospital
at its approved rates, whose punctual workstations need all of H. That includes any evidence: heartbeats, shard bytes, countersignatures and credits. Validators that close earlier on the liar close earlier on that hospital.
Each term of H is such a run:

| Term | The honest run that needs it |
|---|---|
| `grace_period` | An upload that hangs at the deadline |
| 3·B | A batch in transit, the last batch, and its repetition after a crash or a [rejection](bug-double-submissions.md) |
| N | A [slow local network](bug-slow-local-network-costs-credit.md#without-an-approval) |
| A second H | A [gateway's failure](bug-second-failure-in-remote-uploads.md#sealing-at-intervals) after the deadline |
| The run clock's factor | An overload, which only the validator's own machine can cause |

**Evidence does shorten the hold of a gateway that shows none.** These were built:

| Case | Before | After |
|---|---|---|
| A gateway that only stays busy, with a quota of 400 or 4,000, calculated | 138 s, 1,418 s | 133 s. A quota from 65 to 383 holds longer than before, which is the price of the slower default |
| Honest gateways under an [upload flood](bug-upload-flood-holds-honest-gateways.md), measured | 9 to 12 s | 0.4 s |
| A stalled upload beside a complete one on a fast link, until the receipt | 10 s | 1 s |

**Tried: 2·B instead of 3·B.** That would take 5 s off G at 100 Mbit/s, and 107 s at 100 million parameters. In the tests of slow links, takeovers and double submissions no credit was lost, probably because their batches need only a quorum's shards, two thirds of B.
`TestSpreadUploadsOnASlowLinkDelayTheCloseByOneBatch` failed by 0.5 s. It was not kept: beside f validators that read and never acknowledge, a batch needs all of B.

**Not built: progress in shard bytes.** It would end the hold of a member that sends nothing, 18 minutes on 30 Mbit/s, after about one batch. A liar avoids that by sending slowly, and an honest gateway sends no shard while it waits for uploads.

So the figures of the close bound stand. No run at full size has confirmed them.
