# Two open faults around investigations

**Found by** models' reviews of mask layers. The tests are in `investigator/missing_shares_test.go`.

## Lost shares blocked a roster for 10 minutes (partly fixed)

**Cause.** An investigation needs the shares of the previous round, so f losses in each of two rounds can leave fewer than k. If a validator was also silent,
the others waited for it even if its shares could not have sufficed.

**Fix.** A validator reports the loss once a secret has fewer than k nonzero shares, counting one for each holder that has not released.
Only a holder's first release counts, so that outcome is certain, and liars cannot cause it (`TestLossesInSuccessiveRoundsDoNotBlockTheRoster`).

A sampled round now [waits 45 s](bug-sampled-round-waits-for-a-stopped-holder.md).

**Open.** After any other trigger, the roster still waits for a silent holder that could complete k (`TestStoppedHolderOfANeededShareDoesNotBlockTheRosterAfterGarbage`, expected to fail).
The others see the same messages as when f liars claim a loss while an honest holder restarts, so any shorter wait lets a source of garbage escape
within the fault limit. The fault costs time and no credit.

| Attempt | Result |
|---|---|
| A timeout of 30 s | Built and reverted. The expected failure passes, but `TestSourceIsNamedAlthoughTheHolderOfANeededShareRestarts` ends with no verdict. Any timeout trades one test for the other |
| Seal the roster while the investigation goes on | On paper. A hospital whose false commitment is already selected voids one more round before its verdict, so f liars void up to 1 + 3f rounds on average, not 1 + 2f. Two investigations could be open at once |
| Deliver the lost shares again | On paper. The workstation may be off after its receipt, and a faulty gateway withholds its ciphertexts. One missing secret keeps the layer closed |

## Suspended hospitals count toward the survivor minimum (open)

`TestSuspendedHospitalsDoNotAbortARoundWithFewWorkstations` is expected to fail. With f hospitals suspended and 40% of the workstations on, 60 hospitals have
352 survivors outside the f largest for a minimum of 410, and each round aborts. The same happens if the f hospitals are merely absent.

The rule has two inputs, and a change of either weakens privacy:

| Change | Result |
|---|---|
| Leave suspended hospitals out of the minimum | Built and reverted. It fails `round.TestFaultyHospitalsCannotLowerTheSurvivorMinimum`: by getting convicted, f hospitals lower s from 410 to 120 without a vote, and a round of 246 updates is unmasked |
| Disregard one hospital less for each suspended one | Built and reverted. The expected failure passes, but `round.TestSuspendedHospitalsDoNotReduceTheFaultLimitOfTheAbortRule` unmasks 396 honest updates. One infected workstation convicts a hospital, which stays suspended after its repair. With f such hospitals, the workstations of f faulty ones would meet the minimum alone |

**No rule can publish these rounds and keep the promises.** The fault limit applies to each round, so the faulty hospitals may be the f with the most survivors,
whoever is suspended. The validators see the same messages whether or not they are. The rule aborts exactly if that choice leaves fewer than s honest updates,
so any rule that publishes more either lowers s without a vote or publishes fewer than s. A fix needs a stronger assumption, that a convicted hospital counts toward f
until it is resumed. That is a weaker promise of privacy, and could apply only from protocol 4 on, because it changes how blocks execute.

A quorum can resume or remove the hospitals, or lower `min_survivor_fraction`. It cannot lower a quota below the enrollments.
