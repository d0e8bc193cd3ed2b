# How answers reach the ledger

## Problem

An answer can be verified only against its question, which follows from the ledger's state. But a payload is validated
without state, before it is ordered, and execution must do no cryptography. The options were compared on paper; only the
last was built.

| Option | Why not, or why |
|---|---|
| The payload carries its questions, and execution compares them | A faulty validator fills its 12 MiB quota with valid proofs for invented questions: about 2 core-seconds for each of 19, in every round. An invented refutation could name any model size |
| Order answers unverified, then vote on them in payloads | Faulty relays decide how many votes an honest validator needs, and so can use up its quota |
| f+1 validators verify and sign before the ordering | One more round trip. Only the relay's own quota is used, the same path serves refutations, and the proofs stay off the ledger: 100 KB for 40 answers instead of 351 KB |

A certificate is valid for a whole epoch, so the end of a round costs only a new submission.

## Smaller decisions

- The quota of 256 payloads was already taken by 192 certificates and 64 governance actions. It is now 384.
- A workstation that returns after its investigation has ended needs a certified reason to delete its update. Each opening
  lists the open investigations, so no validator keeps an index of ended ones, and an ordinary round needs no further request.
- A verdict can follow a check-in of the same round. Exclusions therefore apply when the roster is sealed; applying them
  at the next opening would allow a fifth skipped round.
- Rounds over their budget block the roster after next too. With 5 s rounds, 60 of them would precede the first verdict.
- The snapshot keeps a commitment only until the other end has answered, and a cleared hospital keeps no items.
- A request limit that follows the enrollment would allow 776 KB on each connection at 24,000 workstations. The limit rises
  only for a workstation in an open case, to the degree bound of its hospital.

## Cost

Sketching the masks by hospital expands all 9,000 of them again, without the sharing by stripes: 6.3 to 8.5 core-seconds of
9.7 to 13.2 in all, against a budget of 30. Sharing that work would save about two thirds of it, and was not built.

## Why the simulator missed the fault

Its workstations drew updates within the limit, and its check accepted a round whose model was not applied.
