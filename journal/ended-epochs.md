# Keys of ended epochs, and rewritten logs

## Problem

A model review grew a consortium from 4 to 10 hospitals. Three founders, within the new fault limit, signed a snapshot
with their epoch 1 keys. All 7 honest validators installed it and signed the forged log. The same keys showed a workstation
an opening and a roster under which they recovered all 23 coordinates of its update.

`Verifier` accepted any checkpoint of an ended epoch up to that epoch's last size, so that old receipts kept verifying. A
forged log of one entry is below every such size. Catch-up also rebuilt its verifier from the genesis and the sender's
proofs, and a restarted workstation did the same. Separately, nothing compared a snapshot with the log on disk, so a
validator joined three peers that had restored old backups, and stayed green.

## Why the tests missed it

- The simulator made at most two changes, and kept its faulty validators within the limit of the smallest committee. Old
  keys never formed a quorum, and no faulty behavior signed a checkpoint of its own making. Rollbacks also stayed within f.
- A unit test required that an early checkpoint of an ended epoch verifies. It asserted the bug.
- `promisecheck` was right: it requires each checkpoint to be a prefix of the final log, within its epoch's sizes. No
  scenario forges, so its records never held such a checkpoint. It got one test case and no new rule.

`fedledger-simulate --growth` now adds 2 to 6 hospitals while a founder answers with logs that whole ended committees
sign. 200 schedules from 4 founders passed; the first 80 hold 44,668 forged histories, 321 installed snapshots and 52 lost
disks. With the old rule planted, seed 1 fails after 3.0 virtual seconds.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What may old keys sign? | Keys that are erased after each epoch: an insider keeps them, and released ledgers sign with identity keys. A check at each caller: the next caller forgets it | `Verifier` accepts only the epoch's last head |
| Old receipts | Accepting them: they cannot be told from forgeries | `ErrEndedEpoch`, and renewal from any copy of the log |
| How does a newcomer get a checkpoint? | A second file and a flag on five commands, unsafe when omitted | The genesis file carries the epochs, and its fingerprint covers them |
| How is a rewrite proven? | A failed consistency proof: any peer can send one, and would halt us | The root of the longer log at the shorter size, with a proof that succeeds |
| A branch from a trusted epoch | Halting: three founders could stop the ledger | A warning. Only two chains that both extend the trusted one halt |
| Epochs that peers prove | Trusting them at once: a validator one block behind would leave its epoch before it signs the last head | They are kept in memory, and limit snapshots and blocks |

A comparison costs one checkpoint every 2 s for each validator, and no signature check unless the roots differ.

## What failed

- The agent first took "a later round in a log no longer than my receipt's checkpoint" for a rewrite. A receipt that is
  fetched after its round covers the next opening, so an honest ledger matched. The rule now uses the receipt's index.
- On real processes one of three restored validators never halted. Its ledger met the other history's commit proof first,
  and exited with a storage failure and no evidence. In the scripted cluster the checkpoint had always won that race.
  The ledger now reports a fork to the node.
- Under load, the documented resumption once left all four validators catching up for good. Lost recovery requests were
  the first guess. In virtual time the same symptom came from the safety state: before they halted, the agreed side adopted
  the other history's commit proof (height 88, against their own 33), and a ping synced it. After the restart they waited
  for blocks that had been moved away. Usually the halt comes before any sync. The first start after a halt now replaces
  certificates that do not extend the own chain by the last stored commit proof. The overwritten lock is lost, as on an
  old disk; keeping it would need a second record in normal operation.

## What remains

A node that missed the end of an epoch, and hears only from that epoch's faulty quorum, cannot know better. Waiting for
the peers' proofs needs one honest peer to answer in time. Only a recent genesis file is independent of timing.
