# An outage around a deadline cost punctual workstations their credit

**Found by** a model's trials of round periods and of light gateways. Two further causes came from reading the code.

**Symptom.** After two of four validators were suspended, partitioned or killed shortly before a deadline, punctual updates were
`late`, and some rounds aborted.

| Cause | Fix |
|---|---|
| A timer expired for good on heartbeats that were up to 3 s old, or on a deadline that it extrapolated from them | The own expiry is provisional and travels in the heartbeat. A phase is due once q validators state theirs, or f+1 that it is due |
| A light gateway expired on the extrapolated deadline | It is due only when f+1 validators are |
| Buffered heartbeats from before their senders' pause moved the deadline back | A timer adds up to 10 s of its own pauses to a deadline that it adopts |
| A resumed process read buffered heartbeats first, saw a quorum, and counted its suspension as running time | More than 500 ms between two updates is a pause |
| A dropout notice did not wait for a gateway whose announcement was in transit or lost | It waits until each connected gateway with a missing workstation is due and idle. After an outage it also waits for disconnected ones |
| The grace period lost the 3 s in which an outage was undetected | It gets them back, and ends only on recent heartbeats |
| Validators that could receive but not send kept their timers running | A timer needs the echoes of a quorum |
| After a pause, a restarted validator took its deadline from the end of the period again | The stored time limit includes the rest of the phase |

**Failed attempts.** Pausing on `IsHeardByQuorum` made each restart's greeting pause its peers: a phase of 30 s took 86 s. The
timer now uses the time of the last positive echo. Timestamps in heartbeats were rejected by argument: a fresh heartbeat is wrong too
while its sender has not detected the outage.

**Tests.** `node/deadline/outage_test.go` sweeps the start of five kinds of outage in steps of 700 ms, with three durations. Before the fix, 64 of
those cases and `TestRestartAfterAPauseKeepsTheDeadline` failed. `TestUploadsEndOnThePeriod` now expects the notices exactly one message delay after the period.

**Cost.** A phase that ends by its deadline takes up to three message delays longer, and up to 5 s if a gateway has just failed.
A partition or crash of under 5 s still uses up that part of the phase.
