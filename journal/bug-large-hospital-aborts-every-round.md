# One large hospital that dropped out aborted every round

Found by a model's trial of the core on real processes.

**How it showed.** Two of four hospitals had workstations of 4,000 samples, and the others of 100. The trainer of one large hospital failed after
each check-in, and every round aborted although all others were credited.

**Cause.** The weight cap disregards f hospitals of the roster, and the abort rule f more of the survivors. So f hospitals could raise the cap
by checking in, and remove the cover of the other heavy updates by dropping out.

**Failed attempts.** A cap low enough to keep the cover lets one of four hospitals claim one sample and make all weights equal. Applying it only for 256
rounds after such an abort left both faults: one abort in 257 rounds, and equal weights in the others. No cap can avoid both, because
the counts 4,000, 2,000, 1,000 and 1 do not show whether the first hospital will drop out or the last one lies.

**Fix.** From protocol 4 on, such a roster raises light workstations to 1/32 of the largest weight. All heavier ones keep their ratios, and
the abort rule is unchanged. Raising every light workstation would give a hospital with many of them a weight far beyond its sample quota. So
each hospital gets the same least number of covering workstations, with which s remain outside any 2f hospitals.

**Tests.** `round.TestLargeHospitalThatDropsOutAbortsNoRound`, `round.TestTinySampleCountsChangeNoComparableWeight` and
`round.TestFaultyHospitalsNeitherAbortARoundNorFlattenItsWeights`.

**Cost.** In such a roster some weights exceed their sample counts, also if nobody drops out: 125 for 100 samples in the case above.
A roster whose cover just suffices without f hospitals is not raised, so their dropout and further ones together can still abort it.
