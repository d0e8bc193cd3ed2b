# Notices wait for certificates instead of listing them

## Problem

A leader must not be able to close a phase over a hospital whose certificate it censors. The starting design has each
notice list the certificates that its author knows, and counts the notice once all of them are ordered.

## Options

1. **List the certificates.** The state must keep notices that do not count yet, a notice grows with the number of
   batches (up to 360 digests for each of 60 notices), and a liar's notice can name certificates that do not exist.
2. **Withhold the notice.** The author takes the same list but keeps it, and signs only when each entry is finalized.

Both give the same guarantee: a quorum of notices holds at least 21 honest ones, each of which follows every certificate
that its author knew. The second needs the ledger to finalize any payload that one honest validator holds, which it must
do anyway. It costs one more commit only when a certificate is in flight at the deadline. We built the second. A notice
is now a timestamp.

## Two additions

- **Timers join at f+1.** A gateway that restarts has a later deadline than the others. It would keep its last batch for
  that deadline while they close, and lose stragglers that arrived in time. A validator therefore treats its deadline as
  passed when f+1 peers say that theirs has. One of them is honest, so the deadline stays in the honest range.
- **Announcements are leases.** With a plain "batch in progress" flag, 19 validators that fall silent at the peak would
  leave theirs set, and every close would wait the whole 10 s grace period. The flag travels in the heartbeat and holds
  for 3 s. A liar that keeps announcing still costs the grace period, and the close bound counts it.

## Retransmission

Sending a 1 MB shard again on a timer would double the load on the slow link that caused the timeout. The gateway sends
a small probe on the same connection instead. The probe arrives after the shard, so "missing" means that it was lost.

## A pause must survive a restart

The grace period paused without a quorum, but only in memory. Three other records of it kept counting: the time in the
heartbeats, a peer's last heartbeat before it was cut off, and the stored budget. With n − q = f + 1, a quorum that restarted after
an outage therefore closed at once over a punctual batch. Correcting the heartbeat alone leaves the budget, which ends the
period if the validators ran during the outage. One pause flag now serves the deadline, the grace period and the budget, and an
overdue heartbeat counts for nothing.
