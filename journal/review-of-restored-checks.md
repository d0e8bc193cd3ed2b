# Review of the restored checks

This is a model's review. It had written none of the changes. It read the diff from 168d17a1 to 71d7183a of each existing test, checker, scenario and mutation, and that of the guarantees, the protocol and SECURITY.md from e9f50bfd on.
It continues [the previous review](review-of-changed-tests.md).

A verdict is from reading, unless it names a run. It ran the tests that it added, and no scenario, sweep or real process. It did not read the new test files, the recorded ledger or the golden vectors.

## Looser

| Check | What was lost | Now |
|---|---|---|
| `gateway.TestHospitalCannotExtendItsBoundWithoutAnApprovedLocalRate` became its opposite | That a trickling upload of a large hospital ends at the bound | **Restored** at today's bound of 43 s instead of 31, in `TestHospitalCannotExtendItsBoundWithoutCreditsOrAnApprovedLocalRate` |
| `gateway.TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork` gave all cases an approved link of 10 Gbit/s and repeated uploads | Its cases with default settings | **Restored.** Only the cases with a restart have those |
| The three differencing attacks, deleted in d41869cf | Only the rollback had a successor, and only under `cohort` | **Restored** in `testing/privacy/differencing_test.go`, below |
| `test_summary_rows_are_no_patients` exempts a first column `Nr` | That with noise a row `Mean` under it is no patient | An expected failure |
| `light.TestMemberExportsEachStudyInEveryRound` made an earlier request | That a member's first `/metrics` has its studies. The former test fails | An expected failure |
| `round.TestFaultyHospitalsAloneChangeNoFormatAndRepeatNoRound` | That f hospitals cannot end the packing | An expected failure. One report of a tiny step ends it for a million parameters. An honest hospital's tiny step [is the same report](bug-tiny-steps-of-few-hospitals.md), and needs the digits |
| A repetition raised a limit by at most 16 times | That bound | An expected failure, below |

**Differencing.** A cancelling update, a skipped round and a rollback each recover the victim's step under `exact`, with a relative error of 10⁻⁵. Under `cohort` the round without the victim aborts.
Under `differential` with a rho of 1, the best linear combination of both sums has an error of 1.0. With the noise patched out it has 0.18 to 0.23, and all three tests fail.

**The rise of a limit.** If most hospitals are clipped, nothing was lost: the earlier repetitions had no limit on their number, and reached the same norms before any release.
But one honest report of an inexact tensor and f copies now repeat a round too, and move every level to that hospital's. In the test a limit rises 2²⁰ times in one round, where the earlier rule needed 20 applied ones. No fix was tried.

## Promises that are weaker than at e9f50bfd

Each is the recorded cost of a fix, and the manual states it.

| Promise | Before | Now |
|---|---|---|
| The close beside a liar whose quota exceeds 64 | 0.36 s more for each further workstation, or 119 s with 400 | 114 s more from a quota of 65 on, and up to 711 s with 400, which exceeds the default period |
| The survivor minimum | No refusal of a policy lowered it | More than f do: from 110 to 30 if 9 of 12 hospitals refuse. The page for privacy officers now says so |
| The end of a lost round, beside a liar | Four timeouts | Also the transfer time at 50 kbit/s, which can be 20 days. That is beyond the fault limit, and a pause ends it |
| A phase beside a validator that has long been down | No wait | 5 s in check-in and 1.5 s in the uploads |

The new conditions on a roster, on clipped updates and on known ends of epochs describe what the product always did. The credit through another hospital and the failure of slow rounds promise more.

## Rightly changed with a rule

- Refusals in a halt name another action, and the scripts also require the revocation.
- The investigation of a sampled round ends as `failed`, and the next round is investigated. The former case after garbage keeps its assertion and an expected failure.
- A backoff ends with a changed consent. Two tests of trainers' slots select the strict limit, which was the default.
- The count of child batches omits remote ones. The hold for a silent gateway is exactly 1.5 s.
- The model of an uplink sends a manifest after its own shard. The case that real processes still show has an expected failure.
- On a link below 100 Mbit/s, the check of the term C adds a record's time in the links, which is the manual's message delay.
- A test of a wiped gateway that admitted an unknown key has two successors.
- A link-local address is refused. The tests of replacements on the dashboard moved to their new source.

Three mutations have other detectors, because later rules mask the former ones. So `deadline.TestTricklingWorkstationCostsAColleagueNoCredit` no longer guards the time of the last seal.
All other changes are as strict or stricter. `pacing.TestTenGatewaysShareOneSlowLink` checks rounds 3 to 6 instead of round 3.

## The earlier list of loosened checks

| Check | Verdict |
|---|---|
| The runner's wait for a standby | Restored for withheld data. A lasting partition rightly stays exempt |
| `promisecheck`'s bounds | Restored without a fault. Any fault of a gateway in the round, not only a lie, still adds 9 s |
| Its check of resources with studies | Restored. The scenarios with 60 validators have not run under it |
| Sealing among many hospitals, and the upload limit | Restored with the original or stricter values. The wrong estimate is an expected failure |
| Late uploads | Replaced as strictly, except for 10 s instead of 1 on a slow link, and 15 s instead of 12 beside a slow hospital. Both waits keep a credit |
| The simulator's close bound | C has its own check. The twin's allowance stays, and its argument holds |
| The roster of 65,000 | It equals `MaxTotalQuota`, as at 1aee754. The doubled error at zero and the smaller model of 4 × 16,000 workstations stay, and follow the product's rules |
| The log-rank test | Restored: the same 1% and 10%, of ten times the trials |
| The race detector | Restored for the gateway and the model |
| Skipped checks | **Not restored** for the vulnerability scan and BBR: CI names them as not run, and passes. The sweep at 100 million parameters stays outside CI |
| Changed reproductions | Three pass unchanged. **`reports` 14 still needs its edit,** and `outside` 08 cannot fail, but a test of the alert replaces it |
| The simulation with a phase of 1 s | Rightly changed: its workstation was not punctual |

## Rules

None gives a fork, an exposed update or another replay of protocol 5.

- **Survivor minimum.** f hospitals cannot lower it, and a lead cannot change a policy. Only a quorum's vote makes others refuse, and a sum still spans more than m hospitals.
  The two callers in execution that do not select the protocol, `findNoisyQueryObstacle` and `isBudgetExhausted`, are not reached before protocol 6.
- **Revocations in a halt.** An action has one operation, so a revocation carries no other. It appends no entry, a standby cannot submit it, and protocol 5 ignores it.
- **Reservations.** They only delay an acknowledgement, of a shard that is synced. A gateway can reserve only its own hospital's workstations, and only after the deadline. The ledger's rule against a second credit is unchanged.
- **The divisor of patients' steps.** It is at least the weight, so with a constant `patient_count` one patient moves an update by at most the clip norm.
  With `patient_count=len(data)`, the factor changes too, and that is up to twice the clip norm. A site at its enrolled maximum was safe from that before. The manual always asked for a constant, and now makes it a condition of epsilon.

## The norm proof

[The argument for soundness](soundness-of-the-norm-test.md) holds for the entries −1, 0 and 1 of package `sketch`, and its test computes it as written.
Step 4 needs every period above the smallest, and the test has two. Ten periods from 8 to 96 limits gave 2⁻⁶⁶·⁴ to 2⁻⁶⁶·⁹, which is evidence and no proof.

The evidence and the investigation reveal nothing beyond the manual:

- The masked sketch and the row sketches are functions of masked updates.
- A commitment's blinding needs both its layer's key and the self-mask seed. The validators get both only for the opened layer of a credited workstation, and the other layer still hides the sketch.
- The nonces depend on that secret blinding, the witness and the whole statement, so no two challenges share one.
- The prover branches only on public values, and its errors name no value.

This reading did not cover the timing of compiled code.
