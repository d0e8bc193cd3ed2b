# A key that had moved to another hospital got `late` for a credited round

- **Found by** a model, as the remainder of the [fix for reassigned names](bug-credit-of-reassigned-name.md). It was reproduced on real processes, behind a validator and behind a member's gateway.
- **Symptom.** `GetReceipt` gave a final `late` if the former name had received another key before protocol 4, or its hospital had since replaced over 8 keys for each name. The log was right.
- **Cause.** The state lacks such replacements, and validators then searched only the key's current hospital. The client's proof of absence had the same mistake:
  it skipped the contributions of other hospitals, so one faulty validator could deny any credit of a moved key.
- **Fix.** Validators search every hospital whose list of replaced keys is truncated, and all hospitals in a round before protocol 4. The snapshot records that protocol's first round,
  so later rounds need no such search. The client checks every contribution of the round.
- **Tests.** `TestCreditAtAFormerHospitalIsFetchedAfterNineReplacements`, `TestAllHospitalsAreSearchedOnlyInRoundsBeforeProtocol4` and `TestValidatorCannotDenyACreditAtAFormerHospital`.
  On real processes, both cases now give the receipts, one of them across an upgrade from 275925f.
- **Cost.** A field in the snapshot of protocol 4. A client's proof of absence checks up to 2,400 signatures in place of 40, about 0.15 s by calculation. So does a validator for a round
  before the upgrade without credit, which it charges to the client's hospital.
