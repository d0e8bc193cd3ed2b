# A renamed workstation called a credited round `late` if its former name had another key

- **Found by** a model's trial of clients.
- **Symptom.** A key earned a round, its name received another key, and it was enrolled under a new name. `GetReceipt` for that round gave a final `late`.
- **Cause.** Validators searched only [the names whose latest key it is](bug-credit-of-former-name.md).
- **Fix.** They also look for its signature on the contributions of each hospital that has replaced the key.
  Replacements that the state lacks need [a wider search](bug-credit-at-a-former-hospital.md).
- **Test.** `TestCreditOfAReassignedNameIsFetchedAgain`.
- **Cost.** One signature check for each of that hospital's contributions, 40 at full size.
