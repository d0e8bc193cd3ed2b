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
