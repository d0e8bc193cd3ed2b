# Timings on an overloaded machine

These components were timed only while other jobs loaded the machine. Wall times there vary by a factor of 2 or more between
runs, and CPU times are inflated too. They show an order of magnitude, so the manual has
[only their commands](../docs/benchmarks.md#single-components) until they are repeated on an idle machine.

## Verifying a log

A month of log, 10 million entries in 4.2 GB,
took 50 s and 450 MB on a 32-core AMD EPYC that other work kept busy (load average 200 to 500; one run). One core verifies
about 20,000 entries a second. To repeat it:

```bash
go test ./audit -run '^$' -bench Verify -benchtime 1x -entries 10000000
```

## A validator's work in an investigation

For one validator with 60 hospitals, 2,400 workstations, 5% dropouts and 5,000,000 parameters. Three runs on one core of a
shared AMD EPYC at load average 40:

```sh
go test -run '^$' -bench 'VerifyDelivery|HospitalSketches' -cpu 1 ./internal/round/investigation ./internal/node/aggregator
```

| Work | Core-seconds | When |
|---|---|---|
| Sketches of the masks | 6.3 to 8.5 | Before the result |
| Products of the shards, and decoding | 1.0 to 1.3 | Before the result |
| 60 deliveries of 40 answers | 2.4 to 3.4 | Beside the next round |

## A workstation's work in an investigation

| Cost at 5,000,000 parameters and 59 neighbors | Core-seconds | Benchmark |
|---|---|---|
| Storing the update, in every round | 0.03 to 0.04 | `StoreUpdate` in `./workstation` |
| An answer, with AVX-512 | 1.2 to 1.5 | `Answer` in `./internal/secagg/answer` |
| An answer, in a build without SIMD | 4.0 to 6.4 | The same |

These are CPU times of at least three runs of `go test -run '^$' -bench NAME PACKAGE`, on an overloaded 32-core AMD EPYC.

## The agent and a Python trainer

`make measure-training` runs a NumPy trainer on the socket, with F32 tensors and four hospitals. Each figure is the worst of
five rounds on a 32-core AMD EPYC that other jobs overloaded (load average 200 to 370), so local work is given as CPU
time. The agent's covers its whole round, with the download, TLS and masking.

| Parameters | Python CPU | Agent CPU | Receive, wall time | Send until receipt, wall time | Agent's peak memory |
|---|---|---|---|---|---|
| 5 million | 0.05 s | 0.17 s | 0.05 s | 0.23 s | 87 MB, 4.3 times the model |
| 25 million | 0.21 s | 0.65 s | 0.24 s | 1.8 s | 328 MB, 3.3 times |
| 100 million | 0.80 s | 2.6 s | 1.1 s | 7.1 s | 1,229 MB, 3.1 times |

## Encoding an update and applying an aggregate

One core of a 32-core AMD EPYC at load average 50, slowest of three runs of
`go test ./internal/model -run '^$' -bench Round -cpu 1 -count 3`:

| 5 million parameters | Clip, add noise and round | Test and apply an honest aggregate |
|---|---|---|
| F32 | 48 ms | 14 ms |
| F16 | 101 ms | 64 ms |
| BF16 | 47 ms | 43 ms |
| F64 | 56 ms | 27 ms |

## Studies

`make measure-study`: 100,000,000 F32 parameters, `fedadam` and four hospitals on one 32-core AMD EPYC at load average 60.

| Command | Runs | Slowest |
|---|---|---|
| `model history`, for one round | 3 | 0.16 s |
| `model export --best` | 3 | 6.2 s |
| `governance propose configuration` | 1 | 0.91 s |
| `governance propose rollback` | 1 | 0.96 s |
| `governance approve` of the rollback | 2 | 0.11 s |

A step on 5,000,000 parameters takes one core 17 to 40 ms with `fedavg`, 99 to 162 ms with `fedavgm` and 106 to 283 ms with
`fedadam`, on the same overloaded machine: `go test ./internal/model -run '^$' -bench Optimizer -cpu 1 -count 3`.

## The simulator

A schedule takes about 0.24
core-seconds over the default sizes (2,800 schedules) and 48 at 60 validators (6 schedules), on a loaded 32-core x86-64 machine.

## A restart, the dashboard and an idle validator

Measured on a 32-core AMD EPYC that other jobs kept overloaded. The first five rows come from two runs of
`go test ./internal/validator -run '^$' -bench Start -benchtime 10x -timeout 25m -entries 10000000`, a month of log
(3.9 GB on disk, in the page cache) on 4 validators. The last two are the CPU time of the validators of a suspended
`fedledger demo --workstations 240`.

| What | Cost |
|---|---|
| From SIGKILL and restart until `/readyz` succeeds | 0.2 to 0.3 s on average, 0.42 s at worst |
| Dashboard, first four refreshes after a start | 0.2 to 1.2 s each, off the event loop; the credit period grows with each |
| Dashboard, later refreshes | 3 to 4 ms |
| Receipt of the oldest round | 7 to 8 ms |
| `/metrics` | 3 to 10 ms |
| CPU for one scrape, with 60 hospitals | 4 ms |
| CPU of an idle validator with 59 peers | 0.42 to 0.53% of a core; the local port adds nothing between requests |
