# `hospital invite` enrolled workstations that would refuse every round, without a word

**Found by** a model's review. With a genesis file that has noise, a new workstation trusts only the hospital's current key. After `replace-key`, the acceptance on the ledger is the retired key's.

**Fix.** `hospital invite` and `enroll` run the workstation's own check on the ledger's acceptance, and print its refusal with the remedy.
Signing the acceptance again automatically was rejected: the operator would sign a policy that only the validators state.

**Cost.** Two more requests to the own validator.

**Tests.** `cli.TestAcceptanceOfARetiredKeyIsReportedBeforeAnEnrollment`, and `privacy_takeover.sh` on real processes.
