# A trainer's views, signals and processes, and a model's ties, dtypes and shards

A model's trials of 1aee754 as a user found these faults. Each test below failed on that commit.

## Tensors that are kept by default

Complex weights were never trained, and each round was paid.

| Option | Result |
|---|---|
| Warn only | Rounds are still paid for nothing. It remains for a chosen rule `kept`, single integers and old manifests |
| Refuse such a model at founding | Refuses `position_ids`, masks and frozen quantized weights, which never change |
| Refuse any change of a kept tensor | Refuses BatchNorm's counter, and local layers that are kept on purpose |
| **Average C64, and refuse a change of the other dtypes unless `--tensor` names them** | Chosen |

The manifest lists a complex tensor as F32 with a last dimension of 2, so the encoder has no new case. The fields `complex` and `constant` are
omitted when false, so old blocks need no rule of their own. Tests: `internal/model/kept_test.go`.

## Ties

nnU-Net's residual encoder has 102,350,575 parameters and 383,472,463 elements under its 956 names, and was refused.

| Option | Result |
|---|---|
| Change only the limit | Each validator stores 1,534 MB a round |
| Keep the digest of the expanded file, and store less | Every reader of a blob, a backup or a download needs the manifest to verify it |
| **A manifest field `omits_tied_tensors`** | 410 MB. One round of `demo` with that network published a model whose SHA-256 is its digest |

Old manifests lack the field, and a file that is already canonical with every tensor keeps that form, so no model digest changes. Trainers were promised every
tensor, so the agent expands the file if that stays within the old limit. An export cannot both have every tensor and hash to its digest; it keeps the digest.
Tests: `internal/model/ties_test.go`. A transposed tie or a slice in `save_model` still counts as a tensor of its own.

## Shards

An index is merged, and the size is checked from the headers first. t5-small in 4 shards has the digest of its single file. A directory is refused: choosing one
of its files would silently omit the dense layers of a sentence-transformers model, or take a base model for its adapter.
A shard is known by an index beside it or by its name, so a renamed shard without its index passes. Tests: `internal/cli/model_file_test.go`.

## Views

`get_state_dict(network)` compared storage addresses. Parameters in one flat buffer share theirs, and on `meta` all are 0. Comparing address ranges would still
take interleaved columns for views, so a mask now tests whether loaded tensors hold each byte. Views are built from the loaded values, because with `assign=True`
the network's own view stayed stale. `send` refuses a view that was trained after the network had detached it. Comparing only the sent values would refuse
trainers that add noise to each name of a tie. A DTensor gets an error: gathering it hangs if only one rank calls `send`. Tests: `test_views.py`.

## Signals

The interruption used SIGUSR1, so a scheduler's notice never reached Lightning. It now uses SIGURG, which is ignored by default and thus harmless after a restart.

uvloop hid signals from the wakeup descriptor. `run_trainer` now wraps handlers in `_signal.signal`, which `signal.signal` looks up in each call even if uvloop has
bound it. Wrapping was [rejected earlier](bug-event-loop-loses-signals.md) because asyncio compares the handler of SIGINT; unwrapping in `getsignal` solves that.
It deleted the pipe, its thread and the guess by exit status. The module is private, so `test_signals.py` guards it; it ran on 3.11 and 3.14.

## Processes

Under `spawn` and `forkserver`, a worker imports an unguarded script and took tasks. `run_trainer` and `receive_tasks` now return there. Raising an error would
fail every round of the old manual's script on Python 3.14. Statements after the call run in each worker, as in any unguarded script.

A restart terminated workers before `exec`, but a pool's thread replaced them, and nobody collected their status. An intermediate image without threads now ends
all descendants. After 10 restarts with a pool of 8, 10 processes are left and no zombie. It spares the children that existed at `import fedledger`, such as an
agent that an entry point has started before `exec`, so a subprocess that is started before that import leaks once.

## Files

The agent replaced `exchange/`, which cut off bind mounts. It now removes only its own names, since a volume has `lost+found` and a link may lead to a shared directory.
Ranks wrote `send`'s file in place, and shared the temporary file of `save_state`. Both now rename a file of their own. A lock would deadlock a signal handler that saves a state.
