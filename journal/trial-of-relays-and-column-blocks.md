# A model's trial of relays and the close by blocks of columns

A model that had not written them tested [relays](relays.md), the running sum with shards on the disk, the stripes, and the drain bounds that restart.
It found no wrong sum, no fork and no lost credit of a healthy hospital.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| The aggregate is the sum of the credited updates | All runs below; 400 seeds of `aggregator.TestEachAnnouncedSumIsThatOfTheHeads` | Kept |
| A codeword needs k+f digests in each stripe, and a fetched stripe f+1 | Reading; runs with wrong and withheld sums, digests and stripes | Kept |
| A faulty relay costs no credit, also at the deadline | Runs; 110 simulated schedules, 90 of them in sweeps that used relays | Kept |
| Relays waste at most one B | Reading, then the simulator | Broken by three queued batches; fixed |
| A validator holds two incomplete shards of a relayed gateway, and no more | Reading | Broken by padded headers; fixed |
| Relays add 2 s to the close bound | Reading | Broken by late pieces; fixed |
| The cutoff leaves the time of one or two batches | The simulator | Far more with few relays; fixed |
| Each liar restarts the drain bounds once | Reading only | Kept, but the bound is [weaker](#open) |
| Each validator serves each result | Runs | Kept, but [late](#open) on an overloaded downlink |

## Fixed

Each has a test that failed first.

- **Few relays left the uplink unproven.** A sample needs q−1 paths, and there may be only f+1 relays. The proven rate then stayed at 1 Mbit/s in every round, so the cutoff lead
  took up to half of the training time, and `max_batch_size` was ignored. The (f+1)-th highest throughput of an open sample now proves a rate. The estimate itself still gets no sample there.
- **A third queued batch replaced the first** at each validator, because all were announced at once. The pieces of all but the last two were sent in vain, and the gateway did not count that as a failure.
  The first fault had hidden this one. A batch is now announced when its pieces start, and shards that are sent again count toward the k that end the use of relays.
- **An announcement was held without the checks of a delivery.** Each relayed member could keep two headers of 13 MiB at each validator.
- **A relay took pieces until the round ended.** Faulty gateways could make it send 16 shards to each validator ahead of its sums, which is 48 M at n = 60, or 85 s at 100 Mbit/s (derived).
  It now takes none after the deadline, so those bytes leave within G. Dropping the queued fragments at the close was rejected: honest validators need them for their sums.

The simulator's `--relays` had no effect beside `--packed`, and now has.

## Runs

7 validators and 3 members on 4 to 200 Mbit/s, at a load average of 100 to 480, so the times are no benchmarks. Each row passed `shared/check-run` and `tools/promisecheck` after the fixes.
"Disk" is a build whose `DefaultShardMemoryBytes` is 1, so that small shards take the path of large ones.

| Faults | Build | Rounds | Credits |
|---|---|---|---|
| Relays killed, paused, wiped, rolled back and partitioned; a relayed member killed; all validators killed in the recovery | Disk | 6 | 180 |
| One relay corrupts and one withholds, with `update_bits=15` | Disk | 4 | 120 |
| Two mask layers, garbage under a root, a kill and a wipe | Disk | 4 | 120 |
| Two relays withhold, and uploads arrive up to 2 s before the deadline | Default | 3 | 90 |
| Three relayed gateways lie, and a relay floods | Disk | 4 | 109; the other 11 were behind a liar |
| `max_batch_size=1`, and a relay killed | Default | 3 | 96 |
| 15 million parameters and 7 members on 100 to 2,000 Mbit/s; two kills, a wipe and a withholding relay | Default | 3 | 84 |
| A validator on 5 Mbit/s, paused once | Default | 5 | 100 |

## Open

- **A validator whose downlink cannot carry a round's shards serves no result while rounds follow at once.** On 5 Mbit/s it needs 21 s for the shards of a round of 10 s. It served none of rounds 1 to 3
  before the last round had ended, and round 5 after 15 and 16 s. The code before relays and column blocks did the same, with 24 s. A stripe waited on its connection behind a shard of the next round; that is [now fixed](column-blocks.md#validators-on-slow-links).
  The runner's `round_s` omits such a validator in the rounds for which it records no time.
- **Two withholding validators make a slow one necessary for k+f digests.** It postpones its repairs, and the sums are decoded 12 s after the close, within the bound. Rounds took 30 to 57 s, against 22 to 28 s before.
  Part of that is the adversary, which now withholds its digests too. The last credit also came 5 to 10 s later, after an attempt through the relays. The late repairs are [now fixed](bug-slow-validators-repair-late.md).
- **Restarted drain bounds weaken the close bound.** f liars can add f·G, which is 8 or 31 minutes at n = 60, so a round no longer fits 600 s under every attack. [guarantees.md](../docs/guarantees.md#close-bound) states it.
- No adversary sends pieces or announcements of its own. The Byzantine gateway only alters and withholds those of the product.

## Changed tests

The model read every changed or removed line of the existing tests from 9b807334 to 393508d8, and from eb775970 to 72002c56.

| Change | Verdict |
|---|---|
| The simulator takes an announcement as the receipt of the true shard | As strict in effect: an acknowledgement still needs a synced blob with the batch's digest and the true shard |
| `deadline.TestGracePeriodResumesWhenStarvedValidatorsRecover` was overwritten by a file of the same name | Restored, and it passes |
| `gateway.TestGatewayAmongManyHospitals` allows 3 and 6 s for a receipt instead of 1.5 s | Looser, by the design of the longer pause. The batch sizes are still exact, and a new case allows 0.5 s |
| The low estimate of `gateway.TestSealingFollowsTheCertificatesAndNotTheEstimatedRate` is 9 s instead of 30 s | Looser. An estimate above `grace_period` now selects the rule for long batches, and no test has it wrongly so |
| `membership.TestLargeModelsAndRostersArePreciseEnough` has 20,000 parameters instead of a million for 4 hospitals of 16,000 | Looser, but the former case was wrong: with 1,024 of those workstations at the weight cap, its roster has an error of 7.6%. It is now tested as refused |
| Error bounds of `model inspect` and `model.TestNextModelIsBitIdentical` | Looser, by up to half in the tested figures, because a value now stops at zero. Only a result of exactly 0 may use the added part: that test, and now `TestEachElementIsWithinItsListedBound`, require the former bound of all others |
| The simulator counts the bounds of a phase from the last failure of a gateway | Looser than the documented bound too: it counts members, idle gateways and repeated failures |
| The size limit no longer refuses 400 million elements for protocols 1 to 4 | Harmless: such a proposal was an invalid payload, so no old block has one |
| Codewords, stripes, their packing, and the initial rate | Replaced by tests that are as strict or stricter |
