# `audit sync` stored a checkpoint's padding

- **Found by:** a model's trial with one faulty validator.
- **Symptom:** The file `checkpoint` had 4,000,569 bytes instead of 556. Each proof from the copy repeats that file.
- **Cause:** Verification ignores the signature lines of unknown keys, and `audit sync` stored the text as received.
  Workstations and light gateways already removed such lines.
- **Fix:** It stores the canonical form.
- **Test:** `TestSyncStoresCheckpointWithoutPadding`.
- **Cost:** None.
