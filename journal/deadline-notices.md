# Deadlines and notices

No leader's clock ends a phase: q notices do. The first part chose when a validator signs one. The second closed the
ways to hold a phase open or cut it short, and replaced timers that join at f+1. A [later
review](second-review-of-epochs-and-stalls.md) replaced its relay of 32 payloads at a time.

- [Notices wait for certificates instead of listing them](#notices-wait-for-certificates-instead-of-listing-them)
- [What faulty hospitals could do to a deadline](#what-faulty-hospitals-could-do-to-a-deadline)

## Notices wait for certificates instead of listing them

### Problem

A leader must not be able to close a phase over a hospital whose certificate it censors. The starting design has each
notice list the certificates that its author knows, and counts the notice once all of them are ordered.

### Options

1. **List the certificates.** The state must keep notices that do not count yet, a notice grows with the number of
   batches (up to 360 digests for each of 60 notices), and a liar's notice can name certificates that do not exist.
2. **Withhold the notice.** The author takes the same list but keeps it, and signs only when each entry is finalized.

Both give the same guarantee: a quorum of notices holds at least 21 honest ones, each of which follows every certificate
that its author knew. The second needs the ledger to finalize any payload that one honest validator holds, which it must
do anyway. It costs one more commit only when a certificate is in flight at the deadline. We built the second. A notice
is now a timestamp.

### Two additions

- **Timers join at f+1.** A gateway that restarts has a later deadline than the others. It would keep its last batch for
  that deadline while they close, and lose stragglers that arrived in time. A validator therefore treats its deadline as
  passed when f+1 peers say that theirs has. One of them is honest, so the deadline stays in the honest range.
- **Announcements are leases.** With a plain "batch in progress" flag, 19 validators that fall silent at the peak would
  leave theirs set, and every close would wait the whole 10 s grace period. The flag travels in the heartbeat and holds
  for 3 s. A liar that keeps announcing still costs the grace period, and the close bound counts it.

### Retransmission

Sending a 1 MB shard again on a timer would double the load on the slow link that caused the timeout. The gateway sends
a small probe on the same connection instead. The probe arrives after the shard, so "missing" means that it was lost.

### A pause must survive a restart

The grace period paused without a quorum, but only in memory. Three other records of it kept counting: the time in the
heartbeats, a peer's last heartbeat before it was cut off, and the stored budget. With n − q = f + 1, a quorum that restarted after
an outage therefore closed at once over a punctual batch. Correcting the heartbeat alone leaves the budget, which ends the
period if the validators ran during the outage. One pause flag now serves the deadline, the grace period and the budget, and an
overdue heartbeat counts for nothing.

## What faulty hospitals could do to a deadline

### Problem

Model reviews of ca54d32 reproduced five ways to hold a phase open or cut it short. When f validators withhold their
notices, a phase needs that of every honest validator, so blocking one is enough. Searching for more of each kind found
three others, marked new. Each row has a test that fails without its fix.

| Fault | Cause | Fix |
|---|---|---|
| A leader orders its next round's quota early | A restarted validator forgot that usage, admitted a certificate that the others refused, and waited for it | Early payloads are not charged |
| New: payloads of the next round, fetched from an honest peer | They filled that peer's sender quota for the whole round, so its notice was dropped | Only their author is charged |
| Repeated invalid payloads | The wait was keyed by digest, and a rejected digest was admitted again | The wait is keyed by pool entry, and the sender is banned for 1 s |
| New: two senders alternate wrong signatures | The entry was never removed, so keying by entry was not enough | One attempt for each sender |
| New: forged copies of a payload that one honest validator holds | An unverified copy counted as known, so nobody fetched the real one | Only a verified copy cancels a fetch |
| Restarts | The timer began again. With a restart every 5 s, a phase of 30 s took 82 s, and ended only because the restarts did | Heartbeats carry the deadline |
| A waiting change and a late check-in | The idle timeout was the ordinary deadline, which stayed expired after the check-in | Idle notices are a separate kind, void after the first check-in |
| Staggered countersignatures | Each one renewed a wait of 3 s, and each member could spoil another draft | Drafts after the deadline share half of the grace period |

### Options

**Banning for a wrong signature.** An honest follower defers signatures and may relay a forged one, so a ban would let a
faulty author frame it. Only an invalid body, or a wrong signature from the author, bans.

**Restoring a deadline.** A stored wall-clock deadline counts an outage of everyone against the workstations, and does
nothing for a wiped disk. A stored running time moves the deadline by each downtime. We took the (f+1)-th earliest
deadline of the peers, which generalizes the rule that f+1 expired timers end a phase, and expected to need no storage.
That was wrong: 94 of 900 new simulator schedules failed. In the one that we traced, two of four validators restarted in
the same instant every 2 s, so only one honest validator knew the deadline. A stored budget of twice the phase's length
now bounds that case. It is not one length, because a crash of all validators loses the uploads in their memory.

**The idle timeout.** Counting every round without a roster as idle restores the doubling. But the window then grows only
until the fastest quarter of the workstations forms a roster, resets, and excludes the others for good.

**Countersignatures.** Refusing a member after one failure does not bound the delay, because m members can each fail once
in turn, and it costs an honest member with one broken connection its credit. Separate batches need budget slots, of
which only one is kept for the deadline. Any draft with a faulty member can fail, so the delay is linear in m whatever we
do; we made the slope 250 ms instead of 3 s or more. The first version still took 3.8 s with one silent member, because
the rebuilt batch waited for that member as a straggler. It is now sealed at once.

### Why the simulator and the promise check missed them

The simulator suspended its progress check during timed faults, and a crash loop was one, of 16 s at most. Its faulty
validators altered the product's messages but made no payloads, and most sent their notices, which left a spare one.
Its workstations misbehaved independently. The promise check judges recorded scenarios, and none had these faults.

`fedledger-simulate --stalls` adds them. On the code before the fixes, 18 of its first 24 schedules at 4 validators fail:
seed 4 by invalid payloads, 5 by restarts and 12 by the spent quota. An earlier version of the generator found the
staggered countersignatures in 3 of 48. It does not simulate the idle timeout.

### Left as it is

f validators can give their whole quotas of valid payloads to one honest validator, which must pass them on, 32 at a
time, before its notice. The quota bounds that, but it is slower than the term Q of the close bound. [A second review](second-review-of-epochs-and-stalls.md)
measured and shortened it.
