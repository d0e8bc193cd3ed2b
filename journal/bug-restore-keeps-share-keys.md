# A restored quorum released both secrets of a workstation

- **Found by:** a model's review of the [repeated check-in](bug-lost-roster-stalls-silently.md), and then a trial on real processes.
- **Symptom:** A workstation checked in and was suspended, so the round released its mask key. All validators then returned to backups of that
  round. The workstation resumed, repeated its check-in and was credited, which released its self-mask seed. Its gateway could have unmasked the update.
- **Cause:** A restore into the validator's own directory kept the share keys, so the lost check-in's shares could be decrypted again.
- **Fix:** `restore` deletes the share keys, unless the validator keeps its data or has never run. A fix in the client would not stop a gateway from replaying the check-in.
- **Test:** `operator.TestRestoreAfterDataLossDeletesTheShareKeys`, `node.TestRestoredQuorumRefusesALostCheckIn`.
- **Cost:** The validator holds no shares until the next round, as after a restore into a new directory. A restored quorum admits no check-in in the round of its backups.
- **Follow-up:** A quorum that started without `restore` [kept its keys](bug-emptied-quorum-keeps-share-keys.md), and a refused restore
  [lost them](bug-refused-restore-deletes-share-keys.md).
