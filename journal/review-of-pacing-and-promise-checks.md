# Review of the changed pacing test and promise checks

A model that had not changed them read their changes since 275925f. None needs to be undone.

| Change | Verdict |
|---|---|
| `pacing.TestTenGatewaysShareOneLink` | Stricter. Its workload and time limit are the same, and the queue's limit fell from 500 to 200 ms. It measures 142 ms. The expected failure at 300 Mbit/s is a new case |
| `promisecheck/outage.go` takes the quorum from the current epoch | The same in the first epoch. An added validator always counts as connected, so it excuses no lost credit or late close |
| `promisecheck/timing.go` checks stalls and commit gaps after a change of validators | Stricter. It skipped them before |
| Its close bound grows by 6.4 s, and 6.4 s for each million parameters, in rounds with two mask layers | Looser, and justified. It equals the product's [longer grace period](bug-grace-period-with-two-layers.md), 32 × (200 ms + 200 ns per parameter), which the documented bound includes. Rounds with one layer and an explicit limit are unchanged |
