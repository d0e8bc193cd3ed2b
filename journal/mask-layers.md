# Evidence before the receipt: two mask layers

## Problem

An investigation needed an answer from every credited workstation after the round, and real ones are switched off. In a
modeled week without an attacker, that cost honest hospitals 3.8% of all credit and aborted 63 rounds. One hospital voided 346
of 1,008 rounds and was never found guilty. [investigations-with-answers.md](investigations-with-answers.md#what-silence-can-hide) shows why no rule about silence helps:
the source hides its excess in the edge to a workstation that is off.

So answers, disputes, relays, strikes, the hospitals' sketches and the stored updates were deleted.
[docs/investigations.md](../docs/investigations.md) describes the replacement. The product is about 2,300 lines shorter. The auditor
keeps its rules for format 2, and a log that b92a03e wrote tests them.

Rejected on paper: lattice masks (an inexact sum), one common challenge for all batches (a silent member drops its hospital),
and opening the edges to silent workstations (a neighbor can frame them).

## Results

The real state machine with modeled availability, 60 hospitals of 40 workstations. 60% are off at night and over the weekend,
and one is revoked or reimaged every two hours.

| Week | Result | Target |
|---|---|---|
| No attacker, two layers | 1,514,857 credits; none lost, no round aborted | None lost |
| 1 attacker from Friday evening, 20 weeks | 2.85 skipped rounds (2 to 4) | 4 |
| 19 attackers, 20 weeks | 38.1 (27 to 51); no honest hospital suspended | 45 |

The first run with 19 attackers gave 30.2, which was too good. Suspended hospitals count as absent, so at the default
`min_survivor_fraction` about 340 weekend rounds aborted before the last attackers had had their turn. The attack weeks now use
0.05 and must end with every attacker convicted, and docs/governance.md says how to choose the fraction.

| Core-ms at 5,000,000 parameters, on a loaded machine | Prototype | AVX-512 | No SIMD |
|---|---|---|---|
| A workstation's evidence | 76 | 132 | 166 |
| A validator's check of a batch of 40 | 38 | 52 | 34, at another load |
| Investigating one workstation | 61 | 69 | 271 |

The prototype had 64 outputs instead of 128, and sketched three vectors instead of four. For one machine of 8 cores with 40
workstations these add up to about 14 core-seconds a round, or 45% of a 3.9 s round against a target of 30%. An investigation
should take 7 s of computing. Both are derived, not measured.

With a small model the proofs dominate. In `garbage.json`, whose 60 validators share one machine, a round took 80 core-seconds
with one layer and 170 to 280 with two. One run passed. Another lost 6 credits of a round at a load of 100 on 32 cores.
So the check of a batch of 10 was made cheaper. These are the least and the median of 12 alternating runs under load:

| Change | ms |
|---|---|
| None | 10.7, 13.8 |
| One bit instead of one byte for each entry of the range check's matrix, and sums of limbs | 9.2, 13.4 |
| Also precomputed multiples of the generators | 7.2, 8.8 |

The next run passed at a load of 40 to 120, with 143 to 178 core-seconds a round. An investigation adds about 140.

## Model review

A model that had not written it read the code that releases shares, at 783fb8e, and found no fault. It traced a dropout with
copied commitments, a second check-in, a restart or a rolled-back disk between the two releases, a false snapshot that names a
round with one layer, a dropout's evidence, a joining validator, and grinding of the layer.

## Decisions

**Where the investigation runs.** As a last phase of its own round, it would need nothing in the snapshot and no care about
membership. But the next model would wait for it. It runs at the start of the next round instead. The snapshot then carries
1.5 kB for each credited workstation: two of the three Feldman polynomials, with which wrong shares are found. Validators release
the already public self-mask seed again, because one that restarts or joins has no other way to learn it.

**A validator that leaves at that boundary** can take a needed share along. The simulator found this (`--coalition
--investigations --validators 4 --seed 8092` at 5580c99): the roster waited the whole 10 minutes. Deferring the change of validators
was rejected, because an attacker can get every round investigated, and so would never be removed. Such an investigation now fails
as soon as a quorum's shares do not suffice.

**The limit on a batch's budgets.** Members of a batch can pool their limits, so 12 times their budgets must stay below the
value at which sketches wrap around. With 4 hospitals, even one workstation can break that rule. Gateways could split batches, but
that takes up to 12 of them, and a guest has 4. The roster instead lowers the scale of the encoding until its heaviest hospital
fits. Sixty equal hospitals lose nothing, and four lose one bit.

**Both layers stay in memory.** Expanding them again for each challenge would save 8 bytes a parameter. It would also put 45 ms
for each 59 neighbors and layer inside the countersignature timeout, and a small hospital beside large ones has 850. With the
layers kept, the evidence costs 33 ns a parameter at worst, and the timeouts allow 200. The price: after the deadline, each member
that stays silent holds a draft for 1.45 s instead of 0.25 s at full size, so about six of them can use up their own hospital's
grace period.

**The digest of the row sketches is ordered too.** The design ordered only the commitments. A gateway could then give each
validator other row sketches, each fitting that validator's shard and the members' sum, and garbage would pass without a false
commitment.

**A workstation signs a digest of its neighbors.** Without it an auditor would need the whole roster for each verdict, and the
graph algorithm of every past version. With it the evidence is self-contained, and not even a quorum can frame a hospital.

**Shares wait for a checkpoint of the next snapshot,** not only for the own synced block. A validator whose execution had gone
wrong would otherwise release the other layer.

**Work is divided through the ledger.** Validator i votes on parts i to i+f, and f+1 equal votes decide a part, so no new message
between peers is needed. The first version chose further parts by the ordered votes alone. It recomputed its own pending ones
without end, which 2 of the first 30 simulated schedules showed as 40,000 events in a second.

**The prover does not test its own statement.** The exact norm is checked before masking. Without the second test there is no
branch on a secret, and a false statement simply gives an invalid proof.
