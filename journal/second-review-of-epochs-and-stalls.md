# A second model review of ended epochs and stalled phases

A model that had not written the fixes in [ended-epochs.md](ended-epochs.md) and [deadline-notices.md](deadline-notices.md#what-faulty-hospitals-could-do-to-a-deadline)
attacked them again, by reading and with scripted clusters in virtual time. No person has reviewed them.

## Findings

Each has a test that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| 3 faulty founders of 10 hospitals put a forged entry in the log of a returning validator, which then halted for good | It waited for its peers before a snapshot, but took blocks and voted at once. Its own vote completed the old quorum | After an hour out of contact, no ledger message passes until the peers have answered |
| The same with two keys of four, although the validator already held the proof of the next epoch | The rule for a lag of one change counted the faulty votes and forgot its own | It fetches blocks and does not vote |
| A version 1 snapshot needed only f+1 keys of an ended epoch, 20 of 60 | No checkpoint covers it | A quorum must also be connected, and is asked for later epochs. Tested on the rule, not on a cluster |
| A workstation whose own validator was down accepted an opening of an ended epoch | It believed the first answer | It asks all validators first, and follows neither of two chains |
| A true version 1 receipt failed with the founding file | Version 1 could attach epochs after that of the checkpoint, which now outdated it | Only the genesis file outdates a receipt |
| Three quotas, given to one of 10 validators, delayed the roster to 6.09 s | Inventories held the 32 oldest payloads, so even one certificate waited behind all others | Awaited certificates are announced one quota (then 256) at a time: 0.85 s, and 0.59 s for the single one |
| A partition aborted a round that it should only have paused | The deadline passed in the 5 s before the loss of the quorum showed | A timer expires only if no heartbeat of a quorum is overdue |
| A partition cost a punctual batch its credit | The grace period ran on, so the notices were ready first | It pauses too |
| `promisecheck` refused a rightly failed round, and had no rule against a wrongly failed one | It took `failed` for `aborted` | A promise of its own |

The simulator missed the first two because its forger answers only requests for snapshots and histories, and runs no
consensus with old keys. The scripted tests restart real validators from old disks instead. Its workstations do not use
the library's failover. No scenario forges, so the promise check saw none of this.

The aborted round showed by accident. The first fix delayed the simulator's start by 0.4 s, and
`TestSplitBelowQuorumStallsAndResumes` failed. Its one seed had hidden the fault: 10 of 40 seeds of that case aborted without
the delay, 29 with it, and none after the fix. The test is unchanged.

## Options

- **Waiting at every start or failover** would add 3 to 5 s whenever one validator is down. Round numbers cannot select
  the cases, because a forger chooses them. The local clock can, so only an absence of an hour waits.
- **Longer inventories for all payloads** were measured as harmful in [payload-dissemination.md](payload-dissemination.md).
  Sending them to the leader alone does nothing if that is faulty. Awaiting 96 certificates of an author gains a factor of 2.7 at most.
- **What failed.** Blocking proposals and votes did not stop the second attack: a timeout message carries votes too.

## Read without a finding

Deadlines adopted from heartbeats with extreme values; a faulty failure notice before the timer ends; the median of
notices; a stale checkpoint against an agent's pinned receipt; the uses of `Verifier.Rewind`; the two openings of a round
around the `upgrade` entry; and `audit sync` with two epoch chains.

## Changed tests

| Test | Verdict |
|---|---|
| Mutation "no neighbor rule" | Weaker: the survivor count now stopped the attack first, so no test unmasked an update without the rule. The attack now credits the victim's colleagues too, and detects it again |
| `TestLostArtifactIsFetchedAgain` | Weaker: it deleted four blobs and required two. It requires all four |
| `TestEarlyApprovalCountsOnlyWithTheProposalsDigest` | It checked only the errors. It checks the approvers too |
| `mempool.TestRounds` | It had lost the relayed payload, which is back with the new rule |
| `TestLargeBatchBudgetCannotSpendTheLedgerQuota`, `idle_consortium.sh` | As strict: same load and assertions |
| `TestVerifierFollowsEpochs`, the abort rule in the simulator and `promisecheck` | Stricter |
| Firewalls in generated schedules | As strict, with a new check; half of the honest hospitals still fail over |
| Scenario prediction | It now calls the product's survivor formula. `promisecheck` keeps an independent one |

## What remains

- A node that hears in time only from faulty keys of its last epoch can be misled, and so can one whose epoch ends and
  turns faulty within the hour. A workstation believes its own validator.
- A partition that begins less than 3 s before a deadline can still take those seconds from the phase.
- The bytes of a quota that is given to one validator leave over its link to every peer. That is not measured.
