# `propose terms` was refused once a participant had left the consortium

**Found by** a model's trial of the operator's tools. `propose terms lung --rounds 9` answered `participant "clinic" is not a hospital of the consortium`, which real processes repeated.

**Cause.** The command copies each term that no option changes, and so the removed hospital.

**Fix.** The copy omits it, also as the lead. The proposal shows both lists to the approvers.

**Test.** `cli.TestCopiedTermsOmitHospitalsThatHaveLeftTheConsortium`. The run on real processes failed before and passes now.
