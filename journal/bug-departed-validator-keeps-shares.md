# A departed validator kept the shares of an investigated round

**Found by** a model's trial of privacy.

**Symptom.** A validator that was removed at the end of an investigated round kept that round's decrypted shares on its disk for good.

**Cause.** The investigator deletes those shares, and a validator outside the committee starts none.

**Fix.** Only a validator of the new committee keeps them for the investigation.

**Test.** `TestDepartedValidatorDeletesTheSharesOfAnInvestigatedRound`.
