# A faulty validator could deny the credit of a replaced key (partly fixed)

- **Found by** a model, while it fixed [the substituted receipt](bug-validator-substitutes-a-colleagues-receipt.md). Only a test has shown it.
- **Symptom.** `GetReceipt` gave a final `late` for a round that an earlier key of the name had earned. The log was right.
- **Cause.** The proof of absence covered only the current key's signature.
- **Fix.** It also covers the name that came with the client's latest opening.
- **Test.** `workstation.TestValidatorCannotDenyTheCreditOfAReplacedKey`.
- **Cost.** A client that has not yet seen its new name needs f+1 refusals for a round in which another key earned under its former name.
- **Open.** No opening certifies the name. Before its first opening the client has none, which is the test's expected failure, and it believes its own hospital's statement.
  To require f+1 refusals there would leave a client behind a firewall without an outcome.
