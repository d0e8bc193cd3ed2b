# Validators share the expansion of the masks

## Problem

Every validator expanded all 9,000 masks, 180 GB. On 60 machines that took 1.1 s at the median, and the round waited
for the slowest machine, 1.6 to 2.0 s. A validator used up to 20 core-seconds against a target of 12. The 60 results
are identical, so 59 of them are only there because nobody is trusted.

## Options

- **Expand only one's own shard.** The code is linear, but a parity shard needs all 20 rows, so 40 validators save nothing.
- **Fixed committees of f+1 for each third.** One dead member stalls a third, and a fallback needs a timeout.
- **Stripes with no waiting (built).** The vector is cut into up to n stripes. Each validator starts at its own, goes
  round, and announces the digest of each stripe that it has expanded. The first validator of a stripe also sends its
  bytes. A stripe is known when it is expanded locally or when f+1 digests match those bytes, since one of them is
  honest. A validator skips known stripes and never waits. Healthy, each expands about a third; with liars or a slow
  link it expands more, and at worst all, as before.

## Own gain

Full size on 60 machines of 8 cores, 1 Gbit/s, 40 ms; two rounds each, with a 15 s or 25 s upload deadline. Machines
differ by up to a factor of 2, so the worst machine varies between runs.

| | `close_s` | Secrets recovered to last validator unmasked | Most CPU of a validator | Most egress |
|---|---|---|---|---|
| Everyone expands everything | 2.87, 3.20 | 1.55, 2.02 s | 18.8, 20.0 s | 147, 164 MB |
| Stripes | 1.91, 2.21 | 0.78, 0.80 s | 11.3, 11.8 s | 168, 219 MB |
| Stripes and early shard sums (one round) | 1.44 | 0.77 s | | 164 MB |

Stripes cost each validator 20 MB of egress.

## Early shard sums

The recovery messages took 0.9 s from the close to the secrets, although they are one commit. They shared each link
with 59 MB of shard sums. A shard sum is a sum of masked updates and reveals nothing, so it need not wait for the close.
A validator now sends it a few seconds before the deadline if no gateway is busy and no batch came for a second. That
step fell to 0.3 s. If a straggler follows, the sum is sent again: at most 59 MB once in a round.

Releasing the shares of self-masks as batches are finalized would hide a quarter of the expansion too. We did not build
it, because an aborted round must release no share.

## Duplicate expansions

Each stripe needs f+1 expansions. On one saturated machine validators did 40% more: all reach their quota at about the
same time, and then expand the few stripes whose last announcements are in progress or in transit. The table has the
validators' samples in the mask kernel divided by the workstations', for 60 hospitals of 8 with 20% dropouts on Zen 5, in
single runs. The minimum is about 4.9.

| Variant | Ratio |
|---|---|
| Two stripes at once, each to its end | 6.8 |
| One at a time, canceled when peers supply it | 6.0, 5.8 |
| And one pause after the quota: an eighth of its time, 1 s at most | 5.7 |

At full size on Zen 3, in three alternating runs, unmasking took 9.5, 10.9 and 11.0 s with the pause and 11.3, 11.4 and
11.5 s without; the effect on `round_s` is within the noise. The pause gives up "never waits". On separate machines it
should delay help for a slow peer by about 0.1 s and save CPU; neither change was measured there.

## Stripes of the aggregate

This replaces the stripes of the masks, their two senders, the pause, and the [shared pair seeds](round-cpu.md).

### Roofline

Each mask is expanded by f+1 of 60 validators. A Zen 5 thread gives 22 GB/s when all are busy, so 8 give 176 GB/s.

| Round | Masks | A validator's key stream | Expansion | Pair seeds | Shares on a link of 1 Gbit/s |
|---|---|---|---|---|---|
| `full-size` | 9,000 | 60 GB | 0.34 s | 0.19 core-seconds | 0.04 s |
| `ten-times` | 90,000 | 600 GB | 3.4 s | 1.9 | 0.37 s |
| `six-hundred`, random ring | 116,000 | 775 GB | 4.4 s | About 2.3 | 0.37 s |
| `six-hundred`, [ring by size](neighbor-graph-and-unmasking.md#a-ring-by-size) | 97,000 | 645 GB | 3.7 s | About 2.0 | 0.37 s |

**Wrong guess:** that the 10 s of `six-hundred` were pair seeds. A part of 50 KB did exceed their limit of 48 KiB, but all of them take
only 0.3 s. **Second wrong guess:** that the number of masks explained the rest. With 17% fewer, unmasking still took 8.5 s against 4.2 s for
`ten-times`, and `vmstat` showed half of the machine idle. The runner had divided the cores among a validator and its nine members, so the
validator ran with `GOMAXPROCS=4`, as did each one beside a standby. That is now fixed, and is a gain of the measurement, not of the product.

On 60 machines of 8 cores at 1 Gbit/s, with the changes below and a faster commit, but before that fix (one run; seconds at the median validator):

| Round | Notices | Secrets | Unmasking | Result | `close_s` | Before |
|---|---|---|---|---|---|---|
| `full-size`, four rounds | 0.11 | 0.08 | 0.57 to 0.70 | 0.16 to 0.22 | 1.03, 0.96, 0.98, 1.10 | 1.21 to 1.30 |
| `ten-times` | 0.14 | 0.62 | 4.16 | 0.22 | 5.17 | 5.93 |
| `six-hundred` | 1.37, with a late batch | 0.96 | 8.56 | 0.26 | 12.03 | 11.54, 13.01 |

### Who expands the last stripes

After its quota a validator took the next unknown stripe. So all went to the same stripe of a slow peer, and helped at the speed of one.
An event model of 60 validators and 51 stripes gave these times for the last one, in units of a quota (means of 8 runs). Speeds have
σ = 15%, and 3% in the first row. An announcement takes 4.5% of a quota, as in `full-size`; in brackets 0.5%, as in `ten-times`.

| Machines | Floor | Next, with the pause | Next | Fewest announcements | **Random, by missing announcements** | Announcing the next stripe |
|---|---|---|---|---|---|---|
| Equal | 1.00 | 1.12 (1.08) | 1.11 (1.07) | 1.13 (1.08) | 1.12 (1.06) | 1.11 (1.04) |
| Uneven | 0.99 | 1.25 (1.19) | 1.17 (1.14) | 1.26 (1.17) | 1.14 (1.09) | 1.16 (1.05) |
| 3 at half speed | 1.00 | 1.24 (1.17) | 1.24 (1.18) | 1.34 (1.19) | 1.17 (1.11) | 1.20 (1.07) |
| 19 adjacent ones silent | 1.44 | 2.07 (2.03) | 2.08 (2.02) | 1.93 (1.85) | 1.60 (1.56) | 1.74 (1.52) |

The pause saves at most 1% of the time and 3% of the CPU, so it is deleted. It was not timed on separate machines. Three times as many
stripes would gain 2 to 6% at 24,000 workstations, for three times the messages.

### The shared pair seeds are deleted

`BenchmarkListUnmaskTerms/equal-5%` takes 191 ms on one core. Sharing saved two thirds of that, or 16 ms on 8 cores, and needed an announcement
of 20 ms. So it could gain nothing at 2,400 workstations. At 24,000 its removal costs a calculated 0.16 s and 1.3 core-seconds, and on one
machine it costs `full-count` the 9 core-seconds that it had gained. That is the price of 200 fewer lines, a message and a timer.

### Fewer bytes

A stripe of the masks is uniformly random. The same range of the aggregate is bounded by the norm limit: in `full-size` it has 13 bits a value, so
all stripes are 8 MB instead of 20, and a healthy validator fetches two thirds of them. A validator that is behind needs no shard and no shard sum
beside them, so the senders cancel their sums at the result. Stripes are fetched from their announcers, which needs no backup sender.

The cost is an order: nobody can announce a stripe before it has decoded the sum. Without early sums, the stripes therefore follow the sums on
the link instead of sharing it.

| `close_s` | Before | After |
|---|---|---|
| 13 hospitals of 8 on emulated links of 100 Mbit/s, with early sums | 1.36, 1.28, 1.24 | 1.30, 1.26, 1.24 |
| The links of `mixed-links`, without dropouts and so without early sums | 7.59, 7.11, 7.36 | 5.98, 8.12, 5.78 |
| Its median validator, from the finalized close | 0.77, 3.70, 4.00 | 3.07, 1.51, 2.77 |
| `stragglers` on 60 machines at 100 Mbit/s, two rounds, with other changes to ledger and pacing | 4.65, 3.62 | 2.37, 2.40 |
| `weak-hospitals` on the mixed network, likewise | 17.96, 13.01 | 8.84, 21.73 |

The first three rows are 43c1f00 against its parent, alternating on one machine. The first gains nothing, because its few masks are expanded sooner than they
are sent. In the last row the hospital with 25 Mbit/s executed the close 1.3 and 4.7 s late, and 10 s of round 2 were the grace period for its batch.
In round 1 it took the next snapshot with nearly all stripes in hand, discarded them and downloaded both artifacts. The aggregator now outlives that snapshot.

### Decoding

- A validator that lacked announcements 1 s after the close asked all those peers for their sums: 41 MB on the slowest link. Senders now repeat their digests.
- The digests of the 60 shards came from 60 interpolations. Interpolating the rows and extending them by finite differences, one tile at a time,
  takes 108 core-ms instead of 508 (`BenchmarkDecodeCodeword`, single runs on a loaded machine). Tiles without the differences took 359.

With liars on the far network, the close took 7.0 and 4.8 s, and the sum was decoded 2.3 and 1.3 s after it. One wrong sum made a validator wait for the
bytes of k+f right ones. Those had to include slow validators, which then each sent their sum to 47 peers and fell 3 to 4 s behind the ledger.
A validator now locates e wrong sums among k+2e, decodes again, and needs only the digests of the others. That also removes the second rule of acceptance.
An [earlier pass](close-critical-path.md#what-was-not-built) had rejected this on equal links. It is tested, but not timed.
A model review found that its first version could stall a round for good: the candidate remembered only its senders, so a liar that replaced its wrong
sum by the right one made a wrong candidate look consistent. 960 simulated schedules had not found that. It now remembers their fingerprints too.

### Not built

| Option | Gain, calculated | Why not |
|---|---|---|
| Random committees of 12 instead of f+1 | 40% of the expansion | A wrong sum with probability 4·10⁻⁸ for each committee |
| A lattice hash of each update, with which anyone checks a stripe | 95%, less about 10 core-ms for each workstation | A new assumption, and a workstation with a false hash lets its validator choose between two sums |
| Each recovery message goes first to the next k validators | 0.25 s at 24,000 workstations, or at 100 Mbit/s | The receiver's grants would have to prefer those senders too |
| Own point formulas for the verification of shares | 0.5 of its 4.6 core-seconds at 24,000 | Curve arithmetic for 60 ms |

The last figures are scaled from a profile of 6,000 workstations on one machine. There, key agreement is 30% of a share's verification, evaluating
the commitments 34%, the batch check 16% and the hints 12%.
