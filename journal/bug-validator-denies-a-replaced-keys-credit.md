# A faulty validator could deny the credit of a replaced key

- **Found by** a model, while it fixed [the substituted receipt](bug-validator-substitutes-a-colleagues-receipt.md). Only a test has shown it.
- **Symptom.** `GetReceipt` gave a final `late` for a round that an earlier key of the name had earned. The log was right.
- **Cause.** The proof of absence covered only the current key's signature.
- **Fix.** It also covers the names in the client's latest opening and latest receipt. No opening certifies a name, so a client whose key is neither
  in the genesis file nor in a verified receipt needs f+1 refusals. It accepts a proof only if no other gateway is usable and none has sent another key's receipt.
  The round of its own check-in or upload is exempt.
- **Tests.** `workstation.TestValidatorCannotDenyTheCreditOfAReplacedKey`, `TestMisstatedNameDoesNotDenyTheCreditOfAReplacedKey`
  and `TestNewKeyLearnsOfAMissingCreditBeforeItsFirstCredit`.
- **Cost.** Until it has earned or [restored](bug-search-for-refusals-delays-missed-rounds.md) a receipt, such a client asks f+1 validators about each uncredited round. Behind a firewall that drops packets, that took 3.4 s in virtual time.
  A client that has no receipt of its new name yet needs f+1 refusals for a round in which another key earned under its former name.
- **Second fix.** That left a client that reaches no honest validator, or whose key is certified under another name. A proof now counts only while the opening states
  the enrollment digest under which the name was certified, which `trust.json` keeps. Otherwise the outcome stays `unknown` until f+1 refusals or the next credit.
  Behind a firewall, any change of the hospital's enrollments therefore delays the checks of missed rounds until the next credit. So does the upgrade, once.
  `TestOnlyGatewayCannotDenyAReplacedKeysCreditBeforeTheFirstCredit` and `TestGatewayCannotDenyTheCreditOfANameThatACertifiedKeyHasTaken` failed before.
