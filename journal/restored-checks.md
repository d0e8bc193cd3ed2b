# Checks that had been loosened, skipped or changed

A model's reading of the tests' history listed these. The checks of sealing, uploads and the close bound have their own entries.

| Check | What had happened | Now |
|---|---|---|
| The runner's wait for a standby | It exempted one whose validator withholds data, and one behind a partition that never heals | The first exemption is gone, with its bug. The second stays: that standby reaches no other hospital, and its validator is exempt for the same reason |
| The log-rank test's replicates | They kept fixed seeds, because seeds from the release gave 1 rejection of 200 in a test that needs 2 | The seeds follow from the release, also for the test's interval. The test has the same limits of 1% and 10%, in 2,000 trials, and counts 47. At that level, 200 trials fall below 2 in one run of 20 |
| The simulation with a `submit_timeout` of 1 s | It required credit for a workstation that had trained for the whole phase, so any change of the order of events could fail it | Seed 95 of 300 showed it, with 998.8 ms. Training now leaves two message delays. No other draw changes, and every receipt is still required |
| The race detector | It skipped most tests of `core/gateway`, and five of `model` | It runs them, and found no race. They take 31 and 3 core-minutes, so the gateway's have four processes |
| The sweep of failures at 100 million parameters | It needs `-large-model-sweep` | Its 248 cases passed at e9f50bfd, in 35 core-minutes. CI runs the sweep with 200,000 parameters |
| The vulnerability scan | It passed when its database was unreachable | It fails, and CI reports `NOT RUN`. **No scan against the real database has run yet** |
| The toolchain | `make` fell back to a Go without security fixes, with a warning | It fails, and names `GOTOOLCHAIN=local` |
| Python's tests and linters | They passed without a suitable Python | They fail with `CI` set |
| The test with BBR | It skipped on a kernel without BBR | CI reports `NOT RUN` |
| Tests that need Chromium, promtool, root or namespaces | They skip without them | Unchanged: all already fail with `CI` set. `make test-toolchains` runs those of `wire/canonical` with the reference Go, and `make test-upgrade` is in CI |
| `garbage.json` and `combined/standby-liars.json` | They were much smaller than the reference scenarios of those names, and six others had no copy | `scenarios/` has all 36 unchanged. The smaller two end in `-small` |
| The largest roster in the tests of `model` | 65,000 instead of 100,000 | Unchanged: it is `MaxTotalQuota`, so no larger roster exists |

## The reproductions that had been changed to pass

[Three scripts](earlier-reproductions.md#changed-scripts) had been edited, and two proved little. All ran again unchanged at 14c87310, at a load average near 160.

| Script | Result |
|---|---|
| `275925f/gateways` 05, without the added wait | Passes |
| `1aee754/outside` 01 | Passes, once the library that it reads is in the module cache |
| `1aee754/reports` 14 | **Its set-up fails:** it waits for a task in round 2, which probably repeats round 1 and so has none. With `norm_limit=64` and no other change, all 12 agents are credited |
| `1aee754/outside` 04 | Passes on Python 3.14.8 too |
| `1aee754/outside` 08 | It feeds a metric that the alert no longer reads, so it cannot fail. `deploy/prometheus/alerts_test.yml` has its case with the present metric, and requires the alert after two aborts |
