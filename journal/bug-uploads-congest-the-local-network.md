# Uploads congest the hospital's local network

- **Found by** `ten-times` on f877d766, with each hospital's 400 workstations on a second machine.
- **Symptom.** Round 1's uploads took 111 s. Six sampled workstation machines sent 15 to 17 GB each, for 7.6 GB of updates. In the ends of the logs, 543 uploads
  to the own gateway ended in silence, and 926 with an EOF, nearly all 30 s or more after the roster, which is the gateway's timeout for a stalled upload.
- **Cause.** An own upload counts toward `maxOwnUploadCount` for only 1 s, so that slow links block nobody. On a shared link all 380 therefore run at once.
  With large packets, their minimum congestion windows exceed the link's queue, and some connections back off for tens of seconds. Their heartbeats stop too.
  The workstation cannot tell that from a dead gateway, and its upload to another hospital crosses the same link.
- **Test.** `TestGatewayLimitsOwnUploadsThatShareASaturatedLink` is an expected failure.

Plain TCP (BBR) reproduces it without the product: 380 transfers of 5 MiB with heartbeats every 0.5 s, through a router's `tbf` queue of 1 Gbit/s and 4 MB,
in network namespaces on one machine with a load average of 220 to 500. The link needs 16 s. Each figure is one run.

| MTU | Transfers at once | Total time, s | Senders without a heartbeat for 3 s |
|---|---|---|---|
| 60,000, the default of the test machines | 380 | 32, 57, over 58 | 207, 192, not counted |
| 60,000 | 64 | 21, 19 | 0, 0 |
| 60,000 | 16 | 17 | 0 |
| 9,000 | 380 | 46, 27 | 79, 115 |
| 9,000 | 64 | 17 | 0 |
| 9,000 | 16 | 17 | 0 |
| 1,500 | 380 | 19, 19, 18 | 0, 1, 0 |
| 1,500 | 64 | 19 | 0 |

**Still open.** A fixed limit of 64 would end the silences, but has two costs:

- 400 workstations with 10 Mbit/s each would need 112 s instead of 16 s, by calculation. The limit must therefore double while that raises the total rate,
  and return when it does not.
- A workstation leaves a gateway that has not accepted its upload after three quarters of the phase (`Attempt.startDeadline`). A queue that advances must extend that time.

Neither is built, because both need runs on a congested network.
