# A model's review of differential privacy

A model that wrote none of the code read [the argument](differential-privacy.md#argument) and the implementation, and tried to break both. No person has reviewed either.
**The rounding lemma and the calibration stand, so no noise was added.** The faults were in the Python call and in how epsilon is stated.

## Faults

`send_patient_steps` accepted ordinary PyTorch inputs that break the sensitivity, and nothing showed it. The table gives the change of the sum when one of the patients, with 8 visits each, is removed.

| `batches` | Change, in `clip_norm` | Cause | Now |
|---|---|---|---|
| A `DataLoader`, shuffled or not | 1.000 | | Accepted |
| The `Dataset` itself | 7.97 | Each visit was clipped as a patient | Refused |
| A `DataLoader` of one tensor, with batches of 1 | 7.97 | The same, after the tensor was unpacked | Refused |
| `drop_last=True`, 2,000 patients in batches of 500 | 499.8 | The last batch disappears | Refused |
| `WeightedRandomSampler`, with half of the weight on 10 of 2,000 patients | Up to 90, one patient's rows in one draw | Rows repeat | Refused, as is a `RandomSampler` that repeats or omits rows |

The checks read no patient's values. They cannot see into another iterable or a custom sampler, nor find a loss that uses local statistics, so the manual now states that condition.

- After a vote from `exact`, commands and the dashboard stated an epsilon as if it covered the earlier rounds. Each such line now says that it counts no round without noise.
- The manual omitted that the unit `workstation` protects one of its patients only at 4ρ. That turns ε = 1 into 2.14.
- The manual omitted that a quorum's restore lowers the ledger's figure, and only the agents keep the true one.

## Rounding lemma

The exact distribution of Σy given S was enumerated with 70 digits, on grids of 1/4 to 1/64. The table gives the largest |ratio − 1| between two data sets, which the lemma bounds by about twice its term.
Two shares had 5 values of S and 4 shifts, and three shares had fewer.

| Variances | Measured | Twice the lemma's term |
|---|---|---|
| 0.25, 0.25 | 2^−1.3 | 2^−1.6, to first order |
| 1, 1 | 2^−12.3 | 2^−12.2 |
| 9, 9, on equal and on unequal grids | 2^−126.2 | 2^−126.1 |
| 9, 360 | 2^−231.3 | 2^−126.1 |
| 1, 1, 1 | 2^−16.3 | 2^−15.4 |
| 9, 9, 9 | 2^−169.6 | 2^−167.3 |

So the bound is tight for two shares, and the floor of 9 is needed. Over the vectors m of zeros and ones, the lemma's sum is 2⁻¹⁸⁹ for 4 shares, and below 2⁻²³⁹ for 60, 2,400 and 65,000.

## On real processes

Both runs used `fedledger demo` with 4 validators and 4 agents.

| Run | Result |
|---|---|
| The manual's example, as printed | 95.6% accuracy at ε = 1 |
| 400,000 parameters, trainers that send NaN, two mask layers, an investigation of each round, φ = 1 | All were credited, and nobody was guilty. The model is pure noise, with a kurtosis of 2.99. Three shares give 0.996 ± 0.002 of the charged ρ |

## Read without a finding

| Part | Reason |
|---|---|
| Coverage | The variances and the rule use the same t and r of one roster. No choice of check-ins or dropouts separates them |
| Sampler | A term's conditional deviation is at least 2.28 steps, and each chunk has a fresh key. A variance at its cap fits no budget, so it aborts the round |
| Ledger's accountant | No abort follows the start of the recovery phase. A lost closure is charged, and every next snapshot carries the sum |
| Agent's accountant | It saves before an update leaves `Mask`, and the erased secrets allow no second update in a round. A damaged record stops it |
| Side channels | No metric, norm level or `is_clipped` is sent. Failure reports withhold the trainer's reason |
| Two layers | The unopened layer still hides each update. An honest sketch exceeds twice its budget with a negligible probability, so a proof causes no dropout that depends on the data |

Not checked: the zero-knowledge proof's own code, the timing of the sampler's lookups, the auditor, and a quorum's restore on real processes.
A trainer that raises an exception on one patient's data still reveals that by its absence.

## Replaced tests

| Test | Verdict | Change |
|---|---|---|
| `TestHospitalBeyondItsSplitBatchesKeepsThePrecision` | It was an expected failure. Its settings are now refused, and two new tests require the precision under unequal weights | None |
| 4 × 16,000 workstations with 10⁶ parameters | The old case was wrong to accept them. Equal weights give 0.6% of squared error, but 1,024 heavy workstations give 19% | None |
| `TestFusedKernelsMatchGeneralPath` | As strict. It fails if only the fused kernel omits the stop at zero | None |
| `TestNextModelIsBitIdentical` | The documented stop at zero needs a wider bound, but every zero got it | Only a value that has changed its sign gets it |
| `TestWrongCodewordWithOneDigestTooFewIsRejected` | Stricter: it keeps the old case, and adds codewords that are wrong in one stripe | None |
| `closeWithWrongStripes` | Stricter in fetching, but without sums the slow validator could expand nothing, so that assertion was empty | The case with sums is back |
| The simulator's `late_failures.go` | Stricter for idle gateways. But a member that missed heartbeats extended the close bound, which it does not in the product | Only hospitals with a validator count as receivers |
| `math.Log` in the architecture test | Its reason holds, but the allowance covered any later caller | `TestExecutionComputesNoEpsilon` forbids those |

With sums and the old lag of 100 ms, the slow validator of `closeWithWrongStripes` now expands 3 stripes, the size of its quota, and the result is exact. A peer must fetch a stripe's columns before it takes that stripe over, which probably explains it.
The restored case lags by 200 ms; 400 and 800 ms also gave no expansion.
