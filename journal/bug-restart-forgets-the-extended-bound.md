# A restart forgot the extended bound

**Found by** a model's trial of the [extended bound](bug-slow-local-network-costs-credit.md#without-an-approval) on real processes, with 380 updates of 2 MB on 100 Mbit/s. The count of credits after the deadline is only in memory.

| Restart after the deadline | Credits of 392, before and after | Cause | Fix |
|---|---|---|---|
| The three other validators, in turn | 120, 392 | Each fell back to the first bound, which had passed | A validator that has restarted in a due phase counts every credit of another gateway's hospital as late |
| The hospital's own validator | 227, 392 | Its last seal time seemed past, so it sealed every few updates and spent its slots | Such a batch waits a quarter of `grace_period`, and each further one twice as long, like the bound. The gateway keeps the low estimate for itself, since the others may close at it |

**Cost.** After such restarts, a large hospital's gateway can hold the phase as if all its credits were late. A batch that extends the bound can be up to 2.5 s later.

**Limit.** A gateway that restarts minutes after the deadline needs one slot for each doubling until its estimate has caught up. That was not run.

**Tests.** Two cases of `gateway.TestCreditsExtendTheBoundOfALargeHospitalOnASlowLocalNetwork`. The rolling restart credited 64 of 256 before. The own restart is too small to lose credit there, so it counts the batches: 6 instead of 7.
