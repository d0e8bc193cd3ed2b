# A renamed workstation called a credited round `late` if its former name had another key

- **Found by** a model's trial of clients.
- **Symptom.** A key earned a round, its name received another key, and it was enrolled under a new name. `GetReceipt` for that round gave a final `late`.
- **Cause.** Validators searched only [the names whose latest key it is](bug-credit-of-former-name.md).
- **Fix.** They also look for its signature on the contributions of each hospital that has replaced the key. The state lacks replacements before protocol 4 and
  beyond 8 for each name; they then search the key's current hospital. Such a replacement at another hospital is not found.
- **Test.** `TestCreditOfAReassignedNameIsFetchedAgain`.
- **Open.** `TestCreditAtAFormerHospitalIsFetchedAfterNineReplacements` is an expected failure. Searching every hospital was not tried: on an upgraded ledger,
  it would cost 2,400 signature checks for each request without credit.
- **Cost.** One signature check for each of that hospital's contributions, 40 at full size. On an upgraded ledger, each request for an ended round without credit has this cost.
