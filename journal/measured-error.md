# Measured error

## Problem

A tensor has one unit, which was guessed before its update existed. Only a unit that was too small was noticed, because it clips. One that was too large lost the update in silence.
Models' trials of 472dff7 found twelve such cases with default settings, among them a first round that destroyed a model with shared Adam moments. Each earlier fix had added a guess.

## Design

1. A workstation decodes its integers with the validators' `decodeTile`, and checks each tensor by its norm and by its smallest values (`error_check.go`).
2. It reports, beside each level, the digits that the tensor needs, whether a "variance" has negative values, and whether the tensor was inexact.
3. The ledger repeats the round if f+1 hospitals call one tensor inexact and the reported encoding is finer (`round/level_rule.go`).
4. What remains travels as tallies inside the masked sum, from which validators derive `inexact` (`error_tally.go`).

The element limits, the shared levels, the floor of 2⁻⁴⁰, the rise by at most 16 in a repetition and the warning for F64 are deleted.

### Where the flag travels

| Option | Result |
|---|---|
| Signed with each contribution, as `is_clipped` | Rejected. A crafted model makes the flag depend on one property of the data, and the log names the workstation |
| One bit in each batch | Rejected. It names a hospital's only workstation to all validators, also under `cohort` |
| One vote in the masked sum | Rejected on paper. A member cannot know whether its own error matters. With 100 million parameters and 240 workstations, any site with under 3% of the usual step would flag every round |
| **One tally for each tensor, and one vote for lost values** | Chosen. It costs one integer a tensor |

### The bound on the norm

Member i has the weight w, the exact integers x and the errors ε. With W the credited weight, the bound is ‖Σε‖² ≤ 0.01·W·Σ‖x‖²/w.
Random rounding is independent and unbiased, so ‖Σε‖² is near Σ‖ε‖². Twice that plus twice the squared Hoeffding deviation also covers a tensor of one element.
Whatever exceeds n/4 + 3√n in ‖ε‖², and whatever `stopAtZero` would take, may be common to all members, and counts by Jensen's inequality.
Both sides are then sums over the members. Each sends its difference, rounded down and at most 8 times what one member's rounding can add. Members assume W ≥ ¼, and validators flag a smaller W.

This is an argument with a seeded test, not a proof. The error of `stopAtZero` on the mean is estimated from each member's own values.

### Small values

No bound on a norm protects a second moment. But ordinary weights always have elements near zero, so a bound on each element would flag every network.
The check therefore covers the tensors with one sign, and the diagonal of a square matrix. It compares the smallest changed value with 16 times the roster's largest deviation, and a rising value also with the member's own unit.

- The rule by name remains for BatchNorm. A dead channel's variance decays without end, which would cost an ordinary network a repetition or a flag whenever one dies, so the check ends at 10⁻⁶. And one faulty workstation could otherwise make a variance negative, which `TestVarianceStaysPositive` shows.
- The digits of the smallest tensors remain, because a fixed limit has no reports. Without element limits, `TestSmallVarianceIsResolvedUnderFixedAndAdaptiveLimits` failed under a fixed limit, so statistics have digits there.
- A request has 16 spare bits and starts 8 bits early, so decaying values get their digits in an applied round.

Requested digits follow the metrics in an update, and their number is fixed at the opening. Their budgets are at most a quarter of the scale, which rises up to 2²⁹ to make room.

### Zeros

| Option | Result |
|---|---|
| Validators snap any value near 0 | Rejected on paper. It needs a large global value, or it adds a bias to every small weight. A BF16 network hits an exact 0 by chance in each round, so each would have needed digits |
| **A member that sends 0 aims beyond it** | Chosen. If all do, the sum crosses zero despite its rounding, and `stopAtZero` ends it there. A first version shifted by a whole unit and doubled the window, which broke the documented bound for each element. Up to 144 members now round away from zero, so the window grows only above 36, and at most doubles |

## Cost

100 million F32 parameters in 100 tensors, 4 workstations, through the encoder without masks, on five shared cores at a load near 100. Each figure is one run.

| Model | Repetitions in two rounds | Integers in an update | Encoding | Applying |
|---|---|---|---|---|
| Weights with steps of 10⁻⁴ | 0 | 100,000,101 | 0.18 and 0.12 s | 0.16 and 0.12 s |
| A third each of weights and Adam's two moments | 1 | 265,000,101 | 0.97 and 1.11 s | 0.19 and 0.21 s |

On one core, `BenchmarkRound` encodes 100 million elements in 0.40, 0.48 and 0.50 s, for 0.19, 0.17 and 0.24 s before, in alternating runs. Applying takes 0.12 to 0.15 s, for 0.12 to 0.13 s.
Storing a held update of 400 MB takes 0.53 to 0.62 s, beside the masking.

With 240 workstations and 6 rounds on the digits data set, a BatchNorm network and a BF16 one had no flag and no repetition. The former, packed, had one repetition in each of its first two rounds.

## Left

- A tensor with both signs has only the bound on its norm, apart from a diagonal. Its values cannot be told from the weights of dead channels, which decay over as many decades and need nothing.
- The flag is conservative. One site whose few changed values have one sign by chance can set it, mostly in a first round from zeros.
- A round with many digits has longer uploads, and nothing compares them with `submit_timeout`.

## A fall leaves room

At first a repetition lowered every level to the (f+1)-th largest report, and any level 64 times too high counted as inexact. In one CI run, three of four sites of the example's network had nearly converged.
Its third round was repeated, and the fourth site, which the old levels had fitted, was clipped. Now a level falls only to the largest report, or to 64 times the (f+1)-th largest, so liars can hold it no higher than that.
A reported level counts as inexact only beyond the bound, or if it is 1,024 times too high. `round.TestFallingLevelLeavesRoomForTheLargestUpdate` failed before.

## Repetitions end

A repetition moves each level at once to its target, and each digit count up to it. With equal reports the next decision finds nothing finer, except that the digits may follow a second time, since they depend on the level.
Rosters and faulty reports can change between rounds, so the ledger also counts: after 8 repetitions without a published round, the next is applied, with its flags.

## f faulty hospitals

- They are fewer than f+1, so they mark no tensor inexact or signed, and raise no reported digit count. They can give [a bounded number of frozen tensors](bug-tiny-steps-of-few-hospitals.md) digits. Each new value is between the current one and an honest report.
- Beside one honest hospital that needs digits, they can cause the repetition that this one asks for.
- They can claim a frozen tensor. It then gets the level of the tensors that single hospitals train, but only if an honest hospital trains one, and at most that one's.
- A faulty workstation can set or cancel the flag, as it can spoil the sum itself. It gains a budget of at most a quarter of the scale while digits are requested.
- Uniform garbage in the model's coordinates alone is over 10 times the budget (`TestGarbageFailsTheNormTestWithRequestedDigits`).

## Disclosure

| What | To whom | Content |
|---|---|---|
| Digit count | The own gateway; as a hospital's median, all validators | The smallest value of a tensor with one sign within 3 to 9 bits, if it is near the unit. Otherwise 0 |
| Inexact and signed bits | The same | Whether the norm or that value is far below the unit, and whether a variance is negative |
| Tallies | Whoever reads the aggregate | Only sums over the credited members: for each tensor about 8 times the number that changed it, and the number that lost a value |

The reports exist only with adaptive limits, and so only under `exact`, where the levels already go the same way. A hospital's only workstation is its median.
Under `cohort` only the sums exist, over a fixed set of members. Under `differential` there is neither.
