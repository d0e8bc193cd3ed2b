# NVFlare scripts and experiment trackers

**Problem.** Hospitals that already train with NVFlare would have had to rewrite their scripts, and a study's metrics were only in a table and on the dashboard.

## Who owns the loop

An NVFlare script calls `receive` and `send`, while `run_trainer` calls a function for each task. Only the last option was built.

| Option | Consequence |
|---|---|
| The script iterates over `receive_tasks`, as in the prototype | An exception ends the trainer, a hang costs every later round, and a script of one round stops after it |
| Run the script again for each task | It loses its optimizer and data in each round, unlike under NVFlare |
| The script in a child process | The model crosses a pipe twice, and Windows needs another transport |
| The script on a second thread, which `run_trainer` hands each task | **Chosen.** NVFlare's in-process mode also uses a thread. A thread cannot be interrupted, so a hang ends by the existing restart of the process |

- `NUM_STEPS_CURRENT_ROUND` grows with the epochs and shrinks with the batch size, and the ledger pays by samples. So the count is an option or the workstation's own.
  The demo has no such count and asks for one, because equal weights would silently give another mean.
- A difference is added in float64 to a new copy of the model, because scripts change the received tensors in place, and a 16-bit sum would lose small steps.
- Under NVFlare, a seed at the start of a script takes effect once. As an agent's command it would repeat the same noise in each round, so each task seeds the generators again.
- MONAI 1.6.2 fails to import with PyTorch 2.16, which lacks `torch.jit.interface`. The test's script defines that name first. The adapter does not.

## The follower

`fedledger-track` is Python, because both trackers' writers are, and it calls `model history`, so verification exists once.
The destination is its only state: a cursor file could disagree with it after a crash. It reads the last stored round again and writes the missing series.
`--after-round` keeps a poll's cost independent of the study's length.

The first series were named `noise/NAME`. A metric may have that name too, and MLflow refuses the `@` and `a//b` that the ledger allows.
Ledger names have no space, so suffixes and escapes use one.
