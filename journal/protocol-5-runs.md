# Runs of protocol 5 on one machine

These check credit and answers after the privacy policies, the drained rule and the single remote chain, on 32 cores and 125 GiB. Their times are no benchmark.

## `full-size-silent`, unchanged and alone, at 78e0c83

Each of three runs passed the independent check with 4,563 credits, and lost none behind the 19 silent validators. One round of 1aee754 had lost 75.
Round 2 had a `round_s` of 66.5, 63.1 and 58.3 s.

## Other scenarios at 46b31ef

Up to five ran at once, at load averages of 60 to 325. These are the first results.

| Scenario | Result |
|---|---|
| `smoke`, `first-round-standby`, `failover-spread`, `failover-burst` on two cores, `full-count`, `byzantine`, `crashes`, `skewed`, `two-giants`, `too-few-survivors`, `mixed-links`, `replayed-check-ins` | Pass, with no credit lost |
| `members` | Passes. 12 workstations behind faulty gateways have no credit, which it allows |
| `garbage` | **Fails:** one workstation of a healthy hospital is `late` in round 10, at a load average of 300. That round's median receipt took 17 s against a `submit_timeout` of 12 s. The starved runner probably began the upload after the deadline, but no log shows that. A second run, beside only small tests, passed |
| 100 million parameters, 4 validators, and a member on 30 Mbit/s, with a `submit_timeout` of 45 s | Passes: 7 of 7 credited, `round_s` 319 s |
| A copy of `foundation-tenth` with 7 validators, 9 members, one round, one killed validator and a `submit_timeout` of 60 s | Passes with no credit lost, `round_s` 420 s |
| `make demo` | 5 rounds, 81.9% accuracy |

`make test-upgrade` timed out once, from b92a03e in the check-in phase. The agent had logged the undecided policy as the reason why it could not continue an
interrupted round, and the script waited only for the other wording. It now accepts both.
