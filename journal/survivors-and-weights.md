# Survivors and weights

## Problem

A model review released the shares of a round of 60 hospitals with 6 honest workstations: the 760 of the 19 faulty hospitals
met the minimum of 410. They also claimed 100,000 samples each, so that five honest updates of 20 samples rounded to zero
and the sixth, of 5,000, was the whole honest sum.

The simulator's check counted only hospitals, and the promise check repeated the product's formula. Neither asked what remains
after the faulty hospitals subtract their updates. The simulator now checks the honest weights of each unmasked round.

## Survivors

Survivors are counted without the f hospitals that have the most, which is a lower bound on the honest ones. That alone gives an
absent hospital a veto: with sizes 100, 100, 1, 1 the minimum is 26, and without one large hospital 2 survivors count. So the
minimum is at most the enrollment outside the 2f largest.

The least count in 20 random draws of each round's dropouts, with no credit at all behind a faulty validator:

| Enrollment and faults | Minimum | Survivors that count |
|---|---|---|
| 60 × 40, 5% dropouts | 410 | 1,509 |
| The same with 19 hospitals silent | 410 | 802 |
| `byzantine` | 282 | 522 |
| `skewed` | 167 | 587 |
| `full-size-skewed-silent` | 338 | 571 |
| `smoke` | 7 | 22 |

`too-few-survivors` has 555 and aborts by the neighbor rule, as before.

## Weight cap

These options were compared on paper.

| Cap | Fault |
|---|---|
| A multiple of the roster's mean or median | Faulty workstations can be the majority of a roster |
| The largest count outside f hospitals | That is the victim's own |
| Half the weight outside f hospitals | Changes the plain average of 400, 300, 200 and 100 samples |
| The sum of all other weights | Changes the breast cancer example (183, 79, 54, 42), and does nothing against two liars |
| **4 times the largest count that s members reach outside any f hospitals** | Chosen. With all honest workstations present, liars cannot move it outside the honest range |

4 is the smallest whole factor that leaves the examples unchanged (183/54 = 3.4). One of four workstations that claims 100,000
samples beside three of 100 then has 57% of the weight, not 99.7%. Among 2,400 it has 0.17%. A hospital's total is limited
by its sample quota, not by this cap.

A cap at the roster is not enough, because the faulty hospitals can delay the uploads of the heavy honest members afterwards. So the
close also needs s/2 survivors with 1/32 of the largest weight. No update then exceeds 32/236 = 14% of the honest sum at the
default sizes. With three survivors of four it can be 97%, which only noise can improve. The cost: if the heavy workstations are
in at most 2f hospitals and all others are 32 times lighter, f of those can abort a round by dropping out after the roster.

## Revocations lowered the minimum

The minimum followed the eligible workstations. 19 of 60 hospitals that revoked theirs, or were convicted, lowered it
from 410 to 120 without a vote, and a round of 246 updates was unmasked.

| Count for each hospital | Result |
|---|---|
| Its quota | Room that is reserved and unused would abort every round |
| Every name that it ever enrolled, up to its quota | Ordinary replacements raise the minimum above the enrollment |
| Its peak enrollment since the last vote | Needs new state, which upgraded ledgers lack |
| The second count for the f hospitals where that gives most, and the eligible ones elsewhere | Chosen: 410 in both attacks |

The chosen rule needs no state, and a consortium in which all eligible workstations survive always reaches it. Its price:
a hospital that has shrunk for good cannot be told from an attacker, so it counts as before until its quota is lowered.
Where the cap binds, f other hospitals could abort rounds by their absence until then.

## A setting for true FedAvg

The documented plain settings still capped a share of 54% to 33%. `weight_cap_ratio` now replaces the factor 4, and the factor 32
is 8 times it, or uncapped rosters would abort. Lifting the cap whenever `noise_ratio` is 0 was rejected: an upgrade would then
remove a protection without a vote.
