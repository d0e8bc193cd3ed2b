# Failures of trainers, unedited apps and real files

## Problem

Five of eight scripts that replay publicly reported problems of other systems failed here: `evaluate` was never called, an
exception ended `fedledger-flower`, `secaggplus_mod` failed, an update without a kept tensor was refused, and `torchrun`'s
workers outlived the agent. The simulator and the promise check have no trainer, and the Python tests used only clients
written for them. The declared Flower range had never been installed: 1.28 and 1.30 lack `flwr.app.DEFAULT_TTL`.

## Decisions by analysis

| Question | Chosen | Rejected |
|---|---|---|
| Finding descendants | A supervisor process that is a subreaper. It also sees the agent's death as the end of a pipe | The process group, which `torchrun` leaves. Parent IDs alone, which miss orphans. A marker variable, which needs other processes' environments and misses `env -i`. A cgroup, which needs delegation |
| Waiting for them | Beside the next check-in, before the next run | Before the round's record: 3 s of grace could miss a roster, and cost a second round |
| An exception on the socket | A callback, `run_trainer` | The generator, which cannot catch an exception in the loop's body |
| A hang on the socket | A signal, then `exec` | A child process for each round, which loses the data in memory that is the socket's purpose |
| Unchanged tensors | One flag; the gateway copies the averaged data, and the client checks the whole digest | Byte ranges: no copy, but adapters lie between frozen tensors, so each needs a request. A digest for each tensor, which changes the ledger |
| Omitted tied weights | Ask the network which tensors share storage | Guessing from names at founding, which cannot tell an encoder from a model with a tied head |
| A slice in a file of `safetensors.torch.save_model` | The same, and a refusal that names the fix | Refusing or ignoring that metadata. It has no shape, so true ties, which work today, would break too |
| Secure-aggregation mods | Rebuild the chain from Flower's closures, with an upper bound on its version | Patching the module before the import, which misses an app that is already built |

## Why a slow run cost more than it overlapped

A trainer that returned in the middle of a round got that round's task, could not finish it, and so was late for the next one.
With rounds of 10 s and runs of 8 s, one run of 17 s lost four rounds, and now loses two. The agent now withholds a task if the shorter of the last two
runs exceeds the time until the roster's deadline. If the agent had not checked in, the task was offered beside a check-in that
could only be refused, so a returning trainer now waits for the check-in.

## Seeds

`torch.manual_seed` accepts 64 bits, but the CPU generator uses the low 32, so a seed from the operating system would have been
as enumerable as `task.seed`. `seed_generators` writes all 624 words. Opacus's cryptographic generator needs the separate
`torchcsprng`, which I did not try. The adapter seeds again after the app's handler, because many apps set a constant seed.

## Windows

`renameio` does not build for it, `flock` and directory syncs do not exist, a handle that appends cannot truncate, an open file
cannot be replaced, and modes do not restrict access. Debian's Wine 8.0 starts no current Go program, because it lacks
`bcryptprimitives.dll`; the test links a library that forwards that one function. There, `os.RemoveAll` also fails on a
directory with files.
