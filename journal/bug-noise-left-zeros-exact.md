# The default noise left zeros and signs exact

Found by a model's trial of privacy on real processes. A model's review had suspected the two-valued noise.

**How it showed.** Two exported models gave all 256 findings of a class's only patient in a table of counts, and exactly the 8 rare
codes of one workstation in a regression. `model check` reported 1,100 times the noise that a falling variance really got.

**Cause.** The noise followed an element's difference and value, so nobody added any where both were zero. In a non-negative tensor
it was clamped to 3/4 of the trained value, which kept zeros exact and left a falling variance with two values. The report omitted the clamp.

**Fix.** It is one design with [that for unequal scales](bug-noise-ignored-element-scales.md), and changes only what workstations compute.
A small difference may mean a small unit or absent data. Noise must spare the first and cover the second, so the encoder
recognizes absent data: no change, zero, a repeated minimum, or a decay or shrinkage that several elements share. Those elements get a floor.

| Question | Choice | Rejected |
|---|---|---|
| Which elements get the floor | Inactive ones | All: it destroys an element with a small unit. Only unchanged ones: weight decay changes all after one round |
| Its size | At most 4 lower quartiles of the active differences | Their root mean square, which the largest unit sets |
| Rows of an embedding | Half of the floor's variance goes to random decoy rows | An even floor, under which the rows' norms show the rare codes |
| Non-negative tensors | A smooth symmetric bound, and a floor that is reflected at zero | Negative counts, whose logarithm is NaN |
| The bias of that reflection | The floor falls with 1/√W once the ledger has a level for the tensor | A constant floor, whose bias no roster averages out |

`model check` now integrates the same function that the encoder applies. `noise_deviation` is the root mean square over the tensor.

**Tests.** `model.TestTwoModelsDoNotShowWhichElementsOneWorkstationHas` has nine kinds of tensor, with one trainer and with four.
It failed before, as did `TestRowNormsDoNotShowTheRareCodesOfAnEmbedding`, `TestReportedNoiseIsTheMeasuredNoise` and
`TestNoiseOnAFallingVarianceIsContinuous`.

**Cost.** Encoding 5,000,000 parameters took 123 to 260 ms in place of 33 to 54, on one core of a loaded machine. Constant zeros of a trained tensor
get noise. The bias smooths counts: naive Bayes on sparse local counts lost 1.6 points with 4 workstations and 0.5 with 40.

**What remains.** A frozen tensor must stay bit-identical, so an aggregate shows whether anybody trained a tensor. Differences far above
the floor show, and decoys change between rounds while real rows recur. A nonlinear penalty, and a decay that only two elements share, get no floor.
