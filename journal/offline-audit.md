# Verifying the log offline

## Changes of validators need a third file

I planned to verify from `checkpoint` and `entries.jsonl` alone, by following the log's epoch entries to the validators
that signed the checkpoint. That is circular: anyone can write a log whose epoch entry names their own keys, and sign it.
The handover has to carry the previous quorum's signatures, and the log does not hold them.

| Option | Verdict |
|---|---|
| Trust the epoch entries | Forgeable with no key at all |
| Require a quorum of the founders on every checkpoint | Ends once a third of the keys have changed |
| Order each handover checkpoint into the log | Two files suffice, but it adds an ordered step at the epoch boundary. Not built |
| `epochs.jsonl`, the proofs that validators already serve to clients | Chosen |

Checking those proofs alone is not enough either: the new validators could keep the real proofs and rewrite the entries
before them. So the replay also compares the root at the end of each epoch. A test covers both forgeries. Its first
version was wrong: three of its "outside" signers were founders, which is a real quorum of four, and the log verified.

A review, by a model that did not write it, of the corrected fixture removed one check at a time. Verdict: the test is sound, and its two
founders are exactly one short of the quorum of three.

| Check removed or weakened | `TestEpochMustBeCertifiedByPreviousValidators` |
|---|---|
| None | Passes |
| The quorum on a checkpoint: removed, or lowered by one | Fails both times: the self-appointed validators verify |
| The root at the end of an epoch | Fails: the rewritten log verifies |
| The log reaches the signing epoch | Fails: the shortened log verifies |
| No entry is of a later epoch than the signers | Fails: the retired validators verify |
| The signatures on a checkpoint are valid | Passes, as the fixture forges none. `TestInvalidCheckpointsAreRefused` in `auditlog` fails |

## Tampered or incomplete

A root cannot be checked until all entries are there, so a short file alone says nothing. The rules run on whatever is
present: a dropped contribution breaks its round's count and is `tampered`, and a consistent prefix is `incomplete`.
An added last line must be `tampered`, yet an interrupted download leaves exactly that. Downloading to a second file
would narrow the window without closing it, and copy gigabytes twice. A marker file tells the two apart.

## Identical statements

Citing the checkpoint file would not do: its signers differ between validators, and its size moves with time. A statement
cites ledger, size and root. Once its period is over, it cites the prefix that ends with the first round after the period,
which also proves that nothing more can fall inside. The three values share one CSV cell, because a base64 root may
start with `+`, which a spreadsheet reads as a formula.

## Lag or rollback

One validator with an older, consistent checkpoint may be slow or may have lost its disk; nothing in its answer says
which. `sync` therefore asks all of them, and calls it a rollback only if none is up to date. A root mismatch after a
download is ambiguous too. It is a fork only if that validator's whole log gives its root; otherwise it sent wrong entries.

## Speed

The target is 10 million entries in 60 s on 32 cores and 1 GB. On one core an entry cost 48 µs: 33 µs for its signature
in a batch of 128, 9 µs for JSON, and about 2 µs for the ordered part (rules and Merkle tree). That gives a floor of 15 s
on 32 such cores and 20 s for the ordered part, so the design is plain: windows of 65,536 entries, parsed on all cores,
applied in order, with the signatures of one window checked while the next is read.

All figures come from a 32-core AMD EPYC shared with other work, one run each, so they are upper bounds.

| Version | 10 million entries | Peak memory | Load average |
|---|---|---|---|
| Header and body decoded separately | 62.8 s | 347 MB | 142 falling to 42 |
| A contribution decoded in one pass | 50.4 s | 450 MB | 502 falling to 200 |

The load differs too much to credit that gain to the change. In single-core profiles, parsing fell from 0.27 to 0.20 of
the signature time, about 5% of the whole; wall time on one core showed no gain above the noise (20,983 entries a second
before; 18,857 to 20,809 after). Not tried: caching decompressed keys, and adding up the scalars of one key across rounds
within a batch, which would remove about half of the curve work.
