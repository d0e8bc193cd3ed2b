# The time of the tests

**Problem.** CI must end within 20 minutes on 32 cores, and the mutations had grown to 166. All figures are single runs on
a 32-core AMD EPYC virtual machine that other work shared.

`go test ./...` used 765 core-seconds without its build: 215 in the simulator, 111 in `cmd/fedledger`, 95 in the agent and 48
in the store. Fewer seeds or cases would weaken those tests, so they keep their workload.

| Change | Result |
|---|---|
| The torn-write test runs its 56 cases in parallel | 47 s before and 11 s after, at a higher load. The CPU time stays: Pebble searches each torn chunk for a flipped bit |
| Each unmutated package is linked once, each unmutated detector runs once, and 12 mutations run at once instead of 3 | 129 s and 1,388 core-seconds for all, at load average 100 to 240. The earlier harness was not timed on this set |

`make test-quick` at first used 275 core-seconds with a warm build cache, which is over a minute on 4 cores. It now also
leaves out `go vet` and the tests of the commands, the benchmark runner, the dashboard, the coalition attacks and package `ledger`.
That leaves 189 core-seconds with no cached result. It took 71 s on 4 cores that it shared at load average 72 to 92; idle cores were not available.

## CI with twice the tests

The simulator's tests then grew to 580 core-seconds. The close bound at 60 validators takes 140 s on one goroutine, and
its profile is flat, so it keeps its workload. The race detector now skips seven packages whose scenarios run on one
goroutine or only read source code, and `.ci/run` overlaps its targets on 16 or more cores.

| Target, in a new clone with empty Go and pip caches, at load average 60 to 180 | Seconds | Core-seconds |
|---|---|---|
| `test` | 336 | 2,278 |
| `test-toolchains` | 168 | 961 |
| `test-mutations` | 132 | 2,281 |
| `cross` | 118 | 795 |
| `test-flower-versions` | 106 | 146 |
| `lint`, up to one finding | 91 | 590 |
| `race`, with one intermittent failure | 195 | 3,285 |
| `test-examples`, a third of it the installation | 659 | 2,239 |
| All | 691 | 12,892 |

`race` starts after the other Go targets. Beside them, at load average 440, two scripts reached their timeout and two
agent tests missed a round's deadline of 6 s. `make test-quick` also leaves out three packages of `node` and one test of
the store, and takes 42 s and 130 core-seconds on 4 shared cores.

| Intermittent failure | Cause |
|---|---|
| A script's agent logged an error | One round in 16 is investigated. A replaced key cannot answer, and an overdue answer in progress was an error, now a warning. Setting the default interval to 1 reproduces such cases |
| The round after a total loss | Restored validators announce share keys, which ends the paused round. The check raced with that |
| Probes did not change the rate | The test required 24 MB/s of a loaded machine |
| A slow downlink's queue, 1 run in 300 | One writer could start first and take the whole initial burst. The 20 s of queue that built up before the first reply drained at only 0.6 s a second |

## CI with studies

A run at 63e07d21 took over 38 minutes, beside other work at a load average of 100 to 170. It was not timed on an idle machine.

| Part | Seconds |
|---|---|
| `test-toolchains`, then `test-mutations` | 505 + 556 |
| `race-real-time`, which waits for those | Over 1,200: 605 in `model`, 446 in `node`, 224 in `cmd/fedledger` |
| `race-virtual-time` | 1,422, of which 1,279 in `agent` on one thread |
| `test-examples` | 1,077 |

The detector now skips five numerical tests of `model`, which take over 22 of its 40 s without it. That gain was not timed under the detector.
pytest now deletes a passed test's files, because the examples left 5 GB until the end.

Two scripts failed because an interrupted run had left its validators on ports whose locks had ended with the test binary.
A watchdog now ends each script's process group: of 10 processes, none was left 2 s after a SIGKILL.
