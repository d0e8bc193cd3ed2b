# A model's trial of studies and the tools

A model that had written none of this code used it from the archive of `make dist`, its wheel and its manual, outside the checkout.
All nodes were processes on loopback. They had 8 cores of a machine with a load average of 35 to 200, so the times are single, rough runs.

## Method

Seven validators, one member and nine agents ran `default` and six studies under all three policies. Each trainer saved the first 8
coordinates of its input and output. A script compared the weighted mean of the outputs with the next input, each task's configuration
with its round's, each statement with the log, and the log with the agents' receipts.

A seeded schedule had 12 faults: SIGKILL or 8 s of SIGSTOP for a validator and an agent, and a deleted data directory of a validator or the gateway.
A mistake in its script also stopped four validators for two minutes in the first run. That run then replaced a key, removed a hospital,
promoted the member, and changed a cohort and a trainer. The second run had only the schedule, at 04786440.

| Run | Published rounds | Compared, without noise | Largest difference | Contributions | Receipts that the log lacks |
|---|---|---|---|---|---|
| Before and during the fixes | 482 | 466 | 6e-8 | 2,135 | 0 |
| After the fixes | 83 | 73 | 6e-8 | 532 | 0 |

Statements equaled the log. Only an agent whose study directories had been deleted lacked receipts. Under `differential`, the largest
difference was 0.8 and 1.2 with `clip_norm=1`; the noise's distribution was not tested.

Four validators of 1aee754 were upgraded while they trained, and then ran two studies while `default` stayed `undecided`. One had 50 million
parameters. The one round of it that could be compared had the initial limits, and differed from plain averaging by 1.5e-5.

| Command | 1,000 parameters | 50 million |
|---|---|---|
| `governance propose study` | 0.3 s | 3.0 s |
| `governance approve` | Not timed | 4.9 s |
| `study join`, `show`, `list`, `resume` | 0.1 s | 0.2 s |
| `model export`, `audit lineage` | 0.1 s | 1.5 s |
| `validator backup`, `verify`, `restore` | 0.4, 0.2, 0.6 s | 2.9, 2.6, 1.8 s for 903 MB |

These worked as documented: `pip install` of the wheel and `demo --studies`; an install from a git URL; a new NVFlare script as delivered code and on the socket,
and one with Lightning; `fedledger-track` into TensorBoard and SQLite; probes; age's own `age-plugin-pq` for keys and a backup; and the archive's test of the sign-on recipe.
Of 28 variants of `config.toml`, 20 gave the same studies and 8 an error with its cause. The alert rules were read, but not run in Prometheus.

## Fixed

| Finding | Cause and decision |
|---|---|
| After `replace-key`, a study's lead could never export its finished model | The key voided its consent, and an ended study refused another. Now a hospital whose last answer was a join may join again. Letting any participant do so would give the result to one that had declined |
| A member could never read the trainer that it was asked to allow | Only an open proposal served the archive, and only to validators. `study show --save-trainer` reads it like a model, after the join, which alone runs no code |
| A repeated `--hospitals`, `--workstations` or `workstation run --study` dropped the earlier values | The lists now accumulate, and a second study is refused |
| `--delegate rate=1e-5..1e-2` and `rate=1e-5:1e-2,epochs=1:5` became choices | Both are refused. `.001` was called out of range, and now gets its cause |
| A round with three check-ins logged that nobody had checked in | A postponed round has its own abort reason |
| With `training_time=20m`, a lead saw only "active" for 20 minutes | `study show` prints the due time |
| A wrong MLflow URI printed nothing for over 100 s | The first request has no retries, and fails after 5 s of imports. Later ones keep them |

## Left as designed

- Agents pay for an aborted round and the ledger does not. After one such abort, a study with `--rounds 10` stayed at 9 releases, and needed `end-study`. `--set rounds=` leaves a reserve.
- A rejection's reason is only in the log. In the state, 500 bytes for each hospital and proposal would be too large.
- `doctor` calls a study whose rounds abort `active`. The metric and its alert report that. It was [fixed later](bug-study-alerts-flapped.md).
- `demo --set` splits at commas, but `propose study --set` and `--configuration` do not. The first fails with its cause, and the proposal prints the second as one quoted value.

One wrong guess: six dropouts after the loss of the quorum looked like a bug. Those agents had been restarted after their check-ins were finalized.
