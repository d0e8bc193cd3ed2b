# Tests that failed by chance

**Problem.** One CI run at load average 240 on 32 cores failed five tests: one of the server, whose heartbeat of 1 s missed a
silence timeout of 1.5 s, and four of the agent under the race detector. Three of those missed a round's deadline of 6 s.

## How the others were found

| Method | Result |
|---|---|
| Stop the test's process group for 1.25 to 2.5 s at random | `TestUnhandledMessagesStallOnlyTheirLane` failed 3 runs of 3, and `TestSlowTransferKeepsItsConnection` 2. The five above passed, so this method did not reproduce them |
| Investigate one round in 2 instead of 16 | The commands', agent's, validator's, audit and NumPy-only Python tests passed, once |
| The benchmark's tests at once on 2 shared cores, twice | Passed |
| The demo's tests at once on 4 shared cores under the race detector, 3 times | Passed |
| Repeat the soak test 21 times, and read its figures | Its heap estimate grew by up to 25.1% with a limit of 25%. Under the race detector, its goroutines grew by 14 with a limit of 20 |
| Repeat each mutation's detector up to 30 times | No detection depended on chance. Two mutations always survived, after changes of the aggregator |
| Repeat 66 packages 15 times, and draw 3,000 cases in the property tests of 16 | Passed |

## Options

- **Longer deadlines** weaken fault tests, and each round with a dropout would wait for them.
- **A validator clock that the test advances** leaves the clients on real time, and needs new logic in every test.
- **`testing/synctest` over in-memory connections** keeps each timeout and assertion. Its clock stands still while any
  goroutine computes, writes to the disk or waits for a child process. Pebble, TLS and `net/http` run in it unchanged.

We chose the last. The product gained three injection points: `transport.DialContext`, the dashboard's listener and the
trainer's. A dial function in each configuration was written first, but would have had to pass through the public package
`workstation`. The transport's own tests no longer use TCP; those of the validator and the commands do.

Under the race detector, ThreadSanitizer then failed an internal check in the agent's first run. In Go 1.26's `runtime/time.go`, a
timer that is already due runs on its caller's thread, with one detector context for the whole bubble. We infer that two
threads used it at once. `make race` therefore runs each package that imports `synctest` with `-cpu 1`.

## Replaced tests

| Test | Change |
|---|---|
| `internal/transport`: each that starts a validator. `internal/validator/server`: each that starts a fixture | Virtual time; the same timeouts, workload and assertions |
| `internal/agent`: each that calls `runInVirtualTime` | The same, with 10 ms of latency |
| `TestFaultyCommandCostsOneRound` | Also in virtual time. Its hanging command, which would stop the clock, is now a command that ends by SIGTERM |
| `TestHangingCommandCostsOneRound` | That case, in real time. The command hangs in odd rounds. **Some** such round must lack only it and be followed by its credit; before, it had to be round 1 |
| `TestTrainingThatNeverFitsIsReported` | The first round from 3 on that is not aborted must name `submit_timeout`; before, round 3 |
| `TestSoakKeepsResourcesFlat` | The same limits. It measures once the other workstations have their receipts, after two collections, and without its own copy of the profile. In 6 runs the goroutine count was constant, and the heap grew by 3 to 11% |
| `TestInterruptStopsAllValidators` | Skips a port that another test has reserved, which proves that it was free |
| `TestValidatorThatExpandsNoStripeVotesForTheSameSeed`, `TestStaggeredSumsPostponeTheRequestOnlyOnce` | Slower jobs; one more case. Each detects its mutation again |
| The start of Chromium; a mutation's detector | Timeouts of 3 and 10 minutes instead of 20 s and 2 minutes. Neither gives a verdict |

[A model review](review-of-noise-and-replaced-tests.md) later tightened the two tests that accept a later round.

The fourth failure of the agent was the product's. An operator's command gave up after 3 s of silence, without knowing whether
its action was executed. That timeout serves failover, which an operator lacks, so it is now 30 s.

## What remains on real time

Clusters of processes have real deadlines: about 2 s in the demo, 5 s in the scripts, 6 s in the benchmark's tests and 10 s in
`test_failures.py`. A long enough stall fails them. They now run after the other Go packages, and CI lowers the priority of
the targets that only compute. The benchmark's tests left `make race`, because they build their binaries without the detector.
The property tests draw new seeds in each run.
