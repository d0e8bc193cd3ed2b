# Without a quorum, `doctor` probed the founders

- **Found by** a model's trial of `doctor`.
- **Symptom.** After hospitals were added or moved, it printed `ok peers 3 of 4` at a validator without a quorum, and named no stopped new hospital.
- **Cause.** Only a ready process lists the hospitals, and the fallback was the genesis file.
- **Fix.** The fallback is the stored round, or the trusted epoch if that has other validators.
- **Test.** The script `doctor_without_quorum.sh` in `cmd/fedledger`.
- **Cost.** None.
