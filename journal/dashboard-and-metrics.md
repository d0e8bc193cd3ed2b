# The dashboard and the metrics

The first part chose how the dashboard gets its data, and records its later trials. The second records the trial that
added lost credit and its reasons.

- [Dashboard and metrics: computed on request, over a bounded window](#dashboard-and-metrics-computed-on-request-over-a-bounded-window)
- [Showing a hospital the credit that it loses](#showing-a-hospital-the-credit-that-it-loses)

## Dashboard and metrics: computed on request, over a bounded window

### Problem

An idle validator may use 0.5% of a core, and one with a month of log (10 million entries) must start in 5 s. The
dashboard has to show credit per hospital, which exists only as log entries. All figures are from an overloaded
32-core machine (load average 140 to 430), so they are upper bounds and noisy.

### Credit per hospital

| Option | Cost | Verdict |
|---|---|---|
| Scan the whole log at start or on request | 100,000 entries took 0.6 to 1.2 s, so 60 to 120 s for a month (extrapolated) | No |
| Running totals in the snapshot | Not built. It puts a display value into certified state and its format | No |
| A local table of totals | Not built. It needs its own handling of gaps, backfill and rollback | No |
| **The last 144 rounds, each summarized once, in memory** | 2.0 to 3.3 s in all after a start, then 3 to 4 ms a request | Chosen |

Payment uses `audit statement` anyway. One request reads about 100,000 entries at most, newest first, so the page
appears after about a second and its period grows over four refreshes. The period also ends at a gap in the log. The
heading therefore always names the rounds covered.

### Start with a month of log

Nothing needed changing: the log reads one record at start. `BenchmarkStart` with 10 million entries (3.9 GB, page
cache warm), ten SIGKILLs and restarts until `/readyz`, two runs: means of 0.28 and 0.21 s, slowest 0.42 and 0.32 s.
With 100,000 entries the mean was 0.16 s. A cold cache is not measured.

### Metrics

Every value comes from one copy of the status, taken on the event loop. The deterministic packages hold no counters.
The price is that there are no histograms; with a round every 10 minutes, gauges of the last round lose nothing.

| Version | CPU for a scrape, 60 hospitals |
|---|---|
| All collectors registered for each request, through `CollectorFunc`, which collects twice | 5.5 ms (one run of 200) |
| Go and process collectors registered once, and one collection | 4.1, 3.8, 4.1 ms |

The two were not run alternately, so the gain is approximate. A scrape every 30 s is 0.013% of a core.

Idle CPU of 60 validators on 8 cores, over 60 s:

| Run | 59 validators without the local port: least, median, most | The one that is scraped |
|---|---|---|
| 1 | 0.42, 0.47, 0.50% | 0.52%, every 15 s, first version |
| 2 | 0.47, 0.50, 0.53% | 0.52%, every 30 s |

So the validator is at the limit with or without the port. It is not profiled. The periodic work that remains is 59
heartbeats each way every 2 s and a tick every 250 ms.

### Smaller decisions

- **A dashboard port in use is a warning.** Failing would let an optional feature cost the quorum a vote. The risk is
  that monitoring reads another validator of the same machine, so responses carry the key and `doctor` compares it.
  Local clusters turn the port off, and the demo reserves one.
- **Reads of the log run as workers of the event loop,** not on the HTTP goroutine. `net/http` would swallow the panic
  of a failed disk, and the store must not close under a read.
- **Replayed rounds have no duration.** Their local times are those of the replay, so the plot omits them and the round
  that was joined midway. Dropouts come from the log and survive a restart.
- **No front-end library or build step.** Two bar plots are 60 lines of SVG. Trusted Types with no policy make
  `innerHTML` throw, so a later edit cannot turn a hospital's name into markup.
- **Seen with 60 hospitals:** each credit bar was nearer to the next column's name than to its own. Rules between the
  columns fixed that.
- **Doctor's clock check** uses the median of the peers and discounts the round trip. It needs no NTP server.

### A mock hid a page error

The browser tests served a hand-built `Inspection`, in which a paused ledger's workstations were `absent`. A real
validator gives them no state, so `createProgressTag` threw, and every panel after it stayed blank. The tests checked
only texts that came earlier. All of the mock's contributions also had one sample count, which hid that the bars showed
contributions while pay is by samples: a hospital with 6 samples had a bar three times that of one with 70.

Now any uncaught exception fails any browser test, and a failed panel raises a notice and leaves the others. One test
walks validator processes through the ledger's states, and compares the page with an auditor's statement.

### Naming the hospital that a round waited for

One upload beside a validator made a round of 11 s take 43 s, and no log, metric or `doctor` check said where or why.

| Option | Verdict |
|---|---|
| Each gateway states its own times in its heartbeat | Not built. The slow hospital would be its own witness |
| The hospital of the last finalized batch | Not built. It misses the worst case, a gateway that holds the grace period and never gets its batch certified. With a `round_period` it also blames slow trainers for whom nobody waited |
| One culprit for each round | Not built. Of 2,400 workstations one is nearly always absent, and that wait of 30 s would hide a slow link's 10 s |
| **For each step, the last active hospital against the median one, and separately the wait for missing workstations** | Chosen. It uses only blocks and existing heartbeats |

The first threshold, 1 s, hid the replacement of a dead leader, which takes 0.5 s. It is 0.25 s.

The uplink's limit is the condition of the credit promise: a batch within `grace_period`. The downlink's is derived on
paper. The limits of 250 ms for a sync and 20% of steal are judgments, and no run has exceeded them. Steal is divided by
the demanded CPU time, because a share of wall time would vanish in a round that is mostly idle.

One run of 7 validators in network namespaces, with 2,500,000 parameters and CUBIC, on a busy machine:

| Link | `doctor`: uplink, downlink | Its verdict | Wait in another validator's record |
|---|---|---|---|
| 12 Mbit/s | 13.7, 11.3 | Warning: the uplink needs 17.8 | `upload`, 13.2 and 12.5 s in two rounds |
| 100 | 91, 103 | ok | None |
| 1,000 | 1,001; assumed | ok | None |

### Phones, keyboards and 600 hospitals

With a name of 49 characters, the tables with the reasons scrolled sideways at every width from 320 to 1,280 pixels, and
the receipt field was 149 presses of Tab away. Names now wrap, rows wrap on narrow screens, the table of rounds is one
Tab stop with arrow keys, and the page's first link leads to the field. Container style queries fitted each table
exactly, but one media query does nearly as well and needs no recent browser.

With test data for 600 hospitals, 24,000 workstations and 28 rounds, `/api/state` has 312 KB and takes 17 ms (60
hospitals: 79 KB, 3 ms), and Chromium renders it in about 100 ms. That check found that members counted toward the
quorum in a status.

The demo's metric makes its update ten times as long. With 10 validators, 400 workstations and 4 rounds, the demo took
61 core-seconds instead of 54 (one run each, with other changes between them). The reported accuracy was 0.676 where the
held-out one was 0.671. A range of 0.5 to 1 was wrong: clamping turned 0.507 into 0.533. Evaluating all scans also
lengthened the training run from which the demo derives its deadline, so a workstation evaluates a fifth.

## Showing a hospital the credit that it loses

### Problem

The dashboard failed three of eight operator tasks in a browser. Its badge restated `/readyz`, so it stayed green while
every round aborted or the own hospital earned nothing, and it counted dropouts without naming them. The simulator and the
promise check missed this because the ledger was right: neither reads the page. The browser test checked that panels
rendered their data, not that they answered a question.

### Who was missing

The log holds only a roster's digest, so it cannot tell a dropout from an absence.

| Option | Cost at 2,400 workstations (computed) | Decision |
|---|---|---|
| Log the names | A changed permanent format, and about 120 names a round for ever | No |
| Store the states locally | A new record to back up, scrub and prune | Not built. It would keep names across a restart |
| Keep them in memory | One byte per workstation and round: 346 kB for 144 rounds | Chosen. After a restart the page says what it does not know, and alerts return within 3 rounds |

The abort reason that names an isolated, healthy workstation is part of execution, and stays. The page explains it, and
lists the missing workstations for the same round. It gets the names of one round at a time: with test data for 60
hospitals and 28 rounds, `/api/state` has 46 kB and takes 3 ms once the log is cached.

### The agents' reasons

A field on the next check-in would never arrive from an agent whose trainer is gone, and could reach another hospital
after a failover. `ReportFailure` is therefore its own operation. It is sent once, in the background, to the own validator,
which keeps one report per workstation. Outcomes are a fixed set, because they become metric labels.

The reason of a failed trainer quotes its last line of stderr, which is often the path of a scan. The dashboard has no
login, so the agent withholds that text.

### Surprises

- Adding a paused instance to the rule tests showed that `FedledgerLowParticipation` fired during a pause: the hourly empty
  round credits 0 of 2,400.
- A hidden tab stopped polling but kept its green badge. It now marks itself outdated when it is hidden.

The alert rules were tested with `promtool` 2.42.
