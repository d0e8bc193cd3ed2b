# One large hospital that dropped out aborted every round

Found by a model's trial of the core on real processes.

**How it showed.** Two of four hospitals had workstations of 4,000 samples, and the others of 100. The trainer of one large hospital failed after
each check-in, and every round aborted although all others were credited.

**Cause.** The weight cap disregards f hospitals of the roster, and the abort rule f more of the survivors. So f hospitals could raise the cap
by checking in, and remove the cover of the other heavy updates by dropping out.

**Fix.** A round that aborts for that reason lowers the cap for the next 256, to the largest weight that keeps its cover whichever f hospitals drop out.
The snapshot holds the last such round, from protocol 4 on. Applying that cap always was rejected: one of four hospitals could then
claim one sample and make all weights equal, which `TestFalseSampleCountsKeepTheWeightCapInTheHonestRange` forbids.

**Test.** `round.TestLargeHospitalThatDropsOutAbortsOnlyOneRound`.

**Cost.** Such a hospital still aborts one round in 257. In the others, weights more than 32 times those of the light workstations are capped, and
false small counts can lower that cap.
