# An emptied or copied quorum released both secrets of a workstation

- **Found by:** a model's review of the [deletion of keys in `restore`](bug-restore-keeps-share-keys.md).
- **Symptom:** All validators lost a round that had released a dropout's mask key, and admitted its check-in again. That happened if a quorum started
  on empty or copied data directories, restored only its keys after an automatic restart, or ran `allow-first-start`.
- **Cause:** Only `restore` deleted the share keys, and only if it found an empty data directory. Nothing outside that directory recorded a release.
- **Fix:** Before it releases shares, a validator writes the round and the closure's digest to `last-release.json`. If it has caught up with a ledger
  that lacks that round's roster, it deletes its keys and shares. Within that round it decrypts nothing more, and releases nothing under another closure.
  After a loss of data, a missing record counts as a lost round. The decision needs no answer of a peer.
- **Rejected:** Deleting the keys at each start without data leaves a wiped validator without shares in the next round, so wipes in successive rounds
  would exceed the fault limit. Counting intact peers trusts faulty ones, and a restored validator that has rejoined answers as intact.
  A workstation cannot stop a gateway from replaying its check-in.
- **Test:** `node.TestEmptiedQuorumRefusesALostCheckIn`, `TestCopiedQuorumRefusesALostCheckIn`, `TestCopiedQuorumReleasesNoShareUnderASecondClosure`,
  `TestWipesInSuccessiveRoundsCostNoShareKey`, and `TestShareKeysAreReplacedOnlyAfterALostRound` on real processes. The simulator fails if an honest
  validator takes a round for lost.
- **Cost:** One synced replacement of a small file in each round, before the release. No format or message changes.
- **Limit:** A snapshot of the whole machine returns the record with the keys, so `restore` still deletes them. A validator that had not released
  its shares when the round was lost keeps its key, so [the round aborts](bug-survivors-release-the-other-secret.md).
