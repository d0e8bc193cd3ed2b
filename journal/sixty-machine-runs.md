# Protocol 2 on 60 machines

6e572c8 on 60 virtual machines of 8 cores, 1 Gbit/s, 40 ms, MTU 60,000, one run each. docs/performance.md has the totals.

| Run | `submit_timeout_s` | Check-in + ingest + close, in seconds | Check |
|---|---|---|---|
| `full-size` | 8 | 0.86 + 1.94 + 1.55; 0.65 + 2.08 + 1.57 | Passed |
| `full-size`, ca54d32 | 8 | 0.85 + 1.91 + 1.44; 0.74 + 1.81 + 1.44 | Passed |
| `full-size`, fast growth after 5 s of idle time | 8 | 0.80 + 2.08 + 1.47; 0.68 + 2.18 + 1.58 | Passed |
| `standby-silent` | 12 | 1.59 + 9.81 + 2.85; 1.82 + 8.59 + 3.17 | Passed |
| `standby-liars` | 15 | 1.59 + 6.81 + 3.96; 2.47 + 9.69 + 4.54 | Passed |
| `full-size-silent`, fault in round 1 | 35 | 1.14 + 36.79 + 4.16 | Failed: 7 without a receipt |
| `full-size`, every round investigated | 15 | Not merged | None |

- **A guess that lost.** The rate control grows slowly after congestion, and a transfer at 1 Gbit/s lasts only six probes, so
  one reduction might slow a machine for many rounds. Restoring the fast growth after idle time gave 4.35 and 4.43 s against
  4.35 and 4.30 s, so it was not kept. Requiring two delayed probes in a row ([pacing.md](pacing.md)) had already removed the 5.7 s.
- **Protocol 2 is 4 to 8% slower than version 1 here**, with 23% less egress.
- **Standbys did not scale from 13 machines,** where four silent validators gave 4.3 s, before pacing. The median receipt is
  still about 2 s. One validator with its standby sent 985 MB in round 1. Not diagnosed. Candidates are the standbys' model and
  block fetches, pacing toward 119 peers, and the work budgets, which count standbys as hospitals and so halve each peer's rate.
- **Failover without standbys is slower than version 1's 22 s,** which was measured on other machines. Receipt p99 was 21 s, and
  the last came at the shortened deadline. Not diagnosed; the failover rules, guest chains and uploads have all changed.
- [takeover-at-scale.md](takeover-at-scale.md) diagnoses the previous two.
- **The investigated run did not merge:** validator 6 held a log that the one exporting machine did not have in full. The last
  round's investigation probably extended it in between. So the time of an investigation on separate machines is unmeasured.

## Figures of version 1 that the manual no longer has

| Setting | Figure |
|---|---|
| One Zen 5 machine: `full-size`; `full-count` | 26.2 s; 7.5 s |
| From that `full-count`: ten times the parameters; four times the workstations | 8.8 and 9.9 s; 29.1 and 24.0 s |
| `full-size-skewed-silent`; `hundred-hospitals` | 101 s; 67 s |
| A workstation's round, with and without SIMD | 0.10 and 0.48 core-seconds |
| 200 workstations and 500,000 parameters on a busy machine: Flower 1.42; fedledger | 178 s; 0.78 s |
