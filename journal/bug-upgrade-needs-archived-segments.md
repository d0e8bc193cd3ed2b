# After the upgrade, audits needed the archived segments

- **Found by:** a model's trial of backup, restore and upgrade.
- **Symptom:** `audit statement` and `audit prove` answered `incomplete` for a copy with archived segments, on which 275925f had
  answered.
- **Cause:** The cache's directory is named after the protocol version, so the upgrade discarded the verified state.
- **Fix:** The cache 4.1 also reads 3.1, and never writes to it. The rules differ only at an upgrade to protocol 4 and in the roster's
  `weight_floor` of that protocol, and the stored types only for open investigations. 275925f cached no prefix with that upgrade or an
  open investigation. A later version reads no earlier cache unless `compatibleCacheVersions` lists it.
- **Test:** `TestUpgradeNeedsNoArchivedSegment`, with a cache that 275925f wrote.
- **Cost:** One more file lookup for each cache miss.
