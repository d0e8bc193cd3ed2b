# Timing the commands

**Problem.** The benchmarks time rounds. Nobody had timed the commands around them, or given them inputs that their
authors had not chosen. In a model review, a model that had read only the manual founded a consortium command by command and did both.

## Figures

One run each, unless a range is given, on 8 cores of a 32-core AMD EPYC that other jobs overloaded (load average 45 to
290). Times are wall times, and memory is the command's peak. Commands that need a validator ran against 4 validators
with rounds of 0.45 s, back to back.

| Command | Input | Time | Memory |
|---|---|---|---|
| `version`, `workstation init` | | 0.01 s, 0.03 s | 15 MB |
| `demo` | 4 validators, 20 workstations, 5 rounds | 19 s, mostly deadlines | |
| `demo --model` | 65 parameters, NumPy command | 0.4 to 0.7 s a round | |
| `demo --model --rounds 1` | 5,000 tensors | 2.8 s | 117 MB |
| `model inspect` | 5,000 tensors; 400 MB | 0.4 s; 2.1 s | 42 MB; 781 MB |
| `model check` | The same | 0.5 s; 2.2 s | 51 MB; 1,163 MB |
| `fedledger.save_model` | The same | 0.1 s; 1.7 s | |
| Receive and `get_arrays`; `send` to a file | 5,000 tensors, four trainers | 0.04 to 0.06 s; 0.07 to 0.11 s | |
| `hospital init` | 10,000 workstations | 0.24 s | 35 MB |
| `genesis assemble` | 148 hospitals, 10,064 workstations; 5,000 tensors or 400 MB | 0.6 s or 2.9 s | 54 or 1,190 MB |
| `genesis sign` | The same | 0.24 s or 1.9 s | 51 or 791 MB |
| `genesis show`, `fingerprint`, `combine`, `install` | The same, 5,000 tensors | 0.17, 0.11, 1.3, 0.41 s | 52 MB at most |
| `doctor` | 4 running validators; 148 that refuse connections | 0.04 s; 0.25 s | 33 MB at most |
| `validator status`, `governance show`, `propose quota`, `approve` | | 0.02 to 0.03 s | 18 MB |
| `hospital enroll --wait`, `workstations`, `revoke --wait` | 10,000 workstations | 0.52, 0.09, 1.7 s | 25 MB at most |
| `governance propose model` | 400 MB | 5.2 s | 784 MB |
| `governance show --save-model` | 400 MB | **9 s to over 60 s, now 5.8 to 6.6 s** | 400 MB |
| `validator backup`, `restore` | Keys and a genesis of 2.6 MB | 0.04 s, 0.05 s | 25 MB at most |
| The same with `--include-data` | 441 MB | 0.86 s, 1.0 s | 16 MB |
| `audit sync`, `verify` | 22,662 entries, mostly enrollments | 0.15 s, 0.25 s | 47 MB at most |
| `audit.Verify`, `ComputeStatement`, `ProveCredit` | 331,037 entries, a day at full size | 3.1 s, 2.7 s, 3.4 to 3.6 s | |
| Dashboard: page, first state, metrics, receipt | Just after a restart | 8, 135, 4, 3 ms | |
| `workstation status` | 52,560 records, a year, padded to 40 signatures | **6.5 s, now 0.19 s** | **630, now 25 MB** |
| The same for all rounds, as JSON | | **15.8 s, now 7.1 s** | **2,799, now 27 MB** |

The methods of package `workstation` were timed only through the agent. The demo at its default size was not timed here.

## The worst gap: a proposed model that did not arrive

`show --save-model` took 31, 17, 9, over 60 and 11 s, with 1 s of CPU. `approve` waits for the same fetch. The first
guess was a timeout of 30 s, and the second the fetch's own 65 s for that size. The validator's I/O counters showed
neither: nothing moved for a random time, and then the file arrived in 2 s.

A validator fetched no artifact while the aggregator of the last round was alive, because that might compute it. An
aggregator stays for 1 s after its last work, so with shorter rounds there was always one. The fetch started only when a
round happened to be slow. A lost aggregate was not fetched again either, which
`TestLostArtifactIsFetchedDuringShortRounds` showed before the fix. The default period of 10 minutes hides all this.

Now only the two digests of that round's result are left out. With the fetching validator restarted alternately on each
version, three times: over 40 s in all three runs before (stopped there), and 6.3, 6.6 and 5.8 s after. The file is
still read, sent, hashed, synced, read and checked in sequence; that was left, because a model is proposed rarely.

## The second gap: `workstation status`

It loaded every record with its receipt, and then encoded all of them at once. Two changes:

| Change | Table | JSON |
|---|---|---|
| Before | 6.5 s, 630 MB | 15.8 s, 2,799 MB |
| Streaming, and JSON without indentation (`--last 0`) | 6.4 s, 41 MB | 7.1 s, 27 MB |
| A default of 20 rounds | 0.19 s, 25 MB | |

Parallel decoding would shorten `--last 0`, and was not built: payment uses the audit log.

## What the walkthrough changed

| A new user | Got | Gets |
|---|---|---|
| Starts a validator twice | "records are corrupt, unwritable or in use", and the manual says to delete corrupt data | "another process holds the directory" |
| Runs the script without an agent | 5 minutes of silence | A warning that names the socket and the command |
| Omits an argument or mistypes a subcommand | "accepts 1 arg(s), received 0" | The usage, or the subcommands |
| Is in the wrong directory, or skips `genesis install` | A missing file or an unknown key | Also the kind of directory, and the flag or command |
| Proposes a model of 5,000 tensors | Two sizes and two equal digests | The size and the limit |
| Presses Ctrl-C while trainers have child processes | 1 s for each workstation, because the children kept the pipes open | The process group is killed at once |

Of 99 retyped variants of a workstation list and a genesis file, none was misread. Semicolons and tabs
in the list are refused with the line and the expected columns.

## Left as it is

- A genesis file takes a manifest of 1 MiB, but a proposal only 192 KiB. A model of 5,000 tensors (409 kB) can found a
  consortium and cannot replace a model later. A larger limit needs the manifest outside the ledger's payloads.
- `audit prove` verifies the whole copy for one answer, so it costs as much as `verify`.
