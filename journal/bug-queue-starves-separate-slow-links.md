# The upload queue cost workstations on separate slow links their credit

**Found by** a model's trial with 400 workstations of one hospital, updates of 1 MB, 33 kB/s for each and a deadline of 36 s. The first 30 uploads had 200 kB/s. It lost 6 and 7 credits in two runs.

**Cause.** There were two:

- The fast uploads set the reference rate, so the limit stopped near 210. After their end the total fell by less than half, so the reference stayed, and the others waited 30 s for a slot.
- Those late uploads looked like a full shared link to `isOverCapacity`. Each pause lowered the total, and so the estimated capacity, which paused more.

**Fix.** A total below 90% of both its earlier value and the bound's local rate shows unused capacity, unless a congestion has occurred. The gateway then measures the reference again, and pauses nothing for the bound.
A network that carries the bound's rate is unaffected.

| Credits of 412 | Before | After |
|---|---|---|
| Real processes | 330 at 7d2c7e45, and 224 at e9f50bfd, one run each | 412 after 42 s, in two runs |
| Virtual time, three mixes of rates | 61 to 106 lost | None lost |

380 updates of 2 MB on one link of 100 Mbit/s were all credited after 63 s, and after 72 s with an outage of 8 s. The trial had measured 62 and 73 s. Each is one run.

**Cost.** A shared link that falls below the bound's rate during a phase gets more uploads until they stall, so fewer may end in time. That was not measured.

**Open.** An outage of 2 s before all have started counts as a congestion, and lost 152 credits in virtual time. The gateway cannot tell the two apart yet.
Ignoring the congestion would remove the protection of shared links, and was not tried.

**Tests.** `gateway.TestFastFirstUploadsCostSeparateSlowLinksNoCredit` failed before. `gateway.TestEarlyOutageCostsSeparateSlowLinksNoCredit` expects the failure.
