# Studies on the workstation

A workstation had one model, one set of records and one budget. With studies, its rounds are no longer consecutive, training can precede
the round, and the code may come from another hospital.

## One client and one directory for each study

| Option | Result |
|---|---|
| One client with a view for each study | Not built. The latest round, the receipts' pins and the cached model would each need a second key, in the code that detects a rewritten log |
| A client and a subdirectory for each study | Chosen. The round's code is unchanged, and Python needs no new argument, because `studies/NAME` looks like a workstation's directory. It costs one connection and one cached model for each study |

A new study's client would trust the genesis validators again, whose keys may have ended. So it adopts the epochs, the addresses and the
hospital's key from the latest `trust.json` of another study, but not its receipts.

Two processes in one directory are refused. Locks on the budget file and on the GPU would have allowed them, but both would also supervise the standby.

## The budget

The ledger's `spent_rho` of a study replaced a lost `privacy-budget.json`. With studies that no longer covers the total: a new directory, or a
copy of the key, would forget every other study.

| Option | Result |
|---|---|
| A lock for each key in the user's state directory | Misses another machine, and use in sequence. Fails without a home directory |
| Each hospital's total in the opening | Charges a workstation for its colleagues' studies |
| Each member's total in the roster | Chosen. It is certified, and exact even for concurrent copies, because rounds are sequential. It adds up to 9 bytes for each member, under differential privacy only |

The roster follows the check-in, so a workstation that learns its total there drops out of that one round. Uploads to aborted rounds are
still known only to its own disk.

## A task's number

The first version followed the plan that a task's number is the study's previous round plus 1. A withdrawn task and its replacement then had one
number, and the socket could not tell a late result of the old model from a result of the new one. The ledger now numbers each task by the round
that issued it, and that special case went. A round that ends for a governance change keeps its task, so the agent keeps the run and leaves the trainer's request open.

## Refusals

At first a hospital that had not joined needed f+1 refusals. Behind a firewall they never came, so an agent kept its trainer running after its
hospital had left, and never saw the end of the study. Elsewhere it asked f+1 validators every 10 s. The own hospital's gateway is now believed.

## Delivered code

A switch `allow_delivered_code` would have run whatever the hospital's key signs next. `allowed_trainer` names the digest, so it is both the
permission and the approval, and the hospital's signature on the terms is still required. Links are refused instead of resolved. Each run unpacks the
archive again, so the signed digest describes the code that the run started with. Fuzzing for 20 s (27,546 inputs) found no archive that validates and then fails to unpack or leaves its directory.
