# `validator verify` read only the last `--backup`

- **Found by** a model's trial of backup and restore.
- **Symptom.** `validator verify --backup DAMAGED --backup INTACT` printed `intact` and exited with 0.
- **Cause.** The flag held one value.
- **Fix.** The command verifies every value.
- **Test.** `TestVerifyAcceptsSeveralBackups`.
- **Cost.** None.
