# A sync that no validator could serve gave no cause

- **Found by:** a model's trial of disk replacement.
- **Symptom:** While every validator lacked entries, `audit sync` waited 10 s and reported only timeouts. Through a
  light gateway it also failed now and then on a healthy ledger.
- **Cause:** A validator withholds its checkpoint until its log is whole. A gateway refuses entries until enough
  validators have certified them.
- **Fix:** If all fail, `sync` asks each for its status, and names the missing entries. It repeats a refused
  download for 1.5 s.
- **Test:** `TestSyncSaysThatNoValidatorHasTheWholeLog`, `TestSyncRepeatsABrieflyRefusedDownload`.
