# Model review of the round's code

**Problem.** The gateway, custody, aggregation, catch-up and node code passed the end-to-end scenarios and the random
simulation, and had no directed tests. A model that did not write it read it against the design's
requirements, wrote a test for each suspicion, and ran it before changing anything.

No wrong sum, doubled or forged credit, fork or exposure was found. All findings cost availability or credit.

## Fixed

| Finding | Before the fix | Fix |
|---|---|---|
| A request for a receipt or result from before a gap in the log stopped the validator. The proof needs hashes in the gap, and their absence was taken for corruption | `panic: storage failure` on an honest request | Refuse as unavailable until the gap is filled |
| Liars that acknowledge first and accept only part of a check-in group got the rest blamed after 300 ms. Three times bars a workstation from its own gateway | Refused, with one honest validator 2 s slow | Keep collecting, and submit a second certificate |
| A liar could order a copy of a certificate with its own rejection in it, with the same effect | Refused | Wait for the gateway's own payload |
| f liars and one honest refusal (a lost share key) ended a hospital's whole phase, though a quorum remained | Refused | Give up only when no quorum can remain |
| Guests' check-in groups were charged to the gateway's ledger quota. A hospital of about 550 workstations could spend it, and the gateway's notice, shares and vote would never be ordered | 16 groups of 512 cost 4.05 MB at n = 16; 840 at n = 60 compute to 19 MB, against 12 MiB | 2 MiB for guests in each phase |
| A batch budget above 256 did the same with no attacker | Workstations had no answer after 60 s | At most 96 certificates in a phase |
| Disconnecting from a draft was free | One workstation dissolved 686 drafts | It counts as a failure: 3 |
| Invalid shards were verified without limit, and a shard in verification is not repaired | 841 verifications | As many as the budget: 6 |
| Liars that took turns to serve one shard per timeout kept every repair request alive | 6 repairs unfinished after 8 s | A limit on a request's age |
| Liars that answered just within that limit stayed first in line | Computed: 86 waves of 13.8 s | The slowest sources are asked last |
| A peer that sent invalid snapshots without pause kept its turn | No catch-up in 60 s | It loses the turn at the first |
| A liar that sent one valid log entry ahead of each honest segment voided it | 35 requests for one segment | Segments may overlap |
| A replaced upload kept its buffer, on up to 32 connections of one key | Buffer kept | The rest is discarded as it arrives |
| Downloads that did not start together each held a copy of the model | One copy each | A weak pointer to the last copy |
| Messages for a later round were kept with headers of up to 32 MiB | Kept | At most 4 MiB |

One more change has no test: an honest validator that lacks a shard which it never acknowledged no longer counts as
failed, or liars could climb back ahead of it.

The test of dissolved drafts still failed after the first fix, with 4: the workstation came back before its third failure
was counted. The gateway now drops the newer request too. The first test of the upload's buffer was wrong: it replaced the
upload before the first read, and so watched a pooled buffer of `io.Discard`. It now replaces it between two reads.

## Options not taken

- **Certify a group again at each new acknowledgement.** Liars could time 19 acknowledgements for each of 16 guest groups,
  which is more payloads than the quota. Hence two certificates at most.
- **A separate ledger quota for notices, shares and votes.** It prevents the stall, but guests could still starve the
  gateway's own batches, and it doubles what liars can order.
- **Keep every artifact that was read until the round ends.** That is 33 files of the model's size for one auditor.

## A wrong formula

The design bounds repair by f gateways times their batch budget, 190 batches. The budget is per validator, and a
certificate needs only 21 of 41 honest ones, so a gateway that rotates its recipients certifies 18, not 10. The close
bound uses 342. It also uses 16 view timeouts for each faulty leader, not one.

## Left as it is

- A peer may ask for shards and artifacts at the rate of its link, and a workstation for old receipts, each of which reads
  a round of the log. Memory is bounded; bandwidth and CPU only by the transport's limits.
- A peer that claims a false round can make a validator that is one round behind take a valid snapshot instead of blocks.
- Faulty workstations can delay their own hospital's last batch past the grace period.

## Tests

The simulator's harness is not exported and runs whole schedules, so scripted tests use the small package `nodetest`.

The privacy tests do not parse messages. They take every CBOR byte string that could hold scalars, at any offset of any
message or stored value, and keep those that match a Feldman commitment. A share that leaks through a new message is
therefore found. With the planted bugs in the HPKE context, the neighbor rule and the erasure of secrets, the attack code
recovers the plaintext or the difference of two.

`make test-planted` took 28 s on 6 cores. It runs each detector without the bug too, and accepts only a reported test
failure, never a build error. "A receipt before finality" is planted in three ways: the commit rule, execution before the
sync, and an answer before the checkpoint.
