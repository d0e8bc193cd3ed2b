# Liars cost a returning or slow hospital its credit

**Found by** the simulator's sweeps of coalition schedules ([final-sweep.md](final-sweep.md)). All four seeds fail at 275925f.

| Seed | Cause | Fix |
|---|---|---|
| 39964 | While its validator was not ready, a workstation uploaded to a colluder. It waited `grace_period` there, which was longer than the phase | After three quarters of the rest of the phase it also asks its own gateway, whatever the timeout |
| 94897 | A source that withholds payloads was idle again once another had served its part. So it got the next part, and cost a timeout for every few blocks | Such a source is asked only after the responsive ones |
| 708054, 707070 | A validator with 1 Mbit/s announced 384 payloads that the others had finalized or could no longer order. Their repeated requests and its answers filled its link for 10 s, ahead of its check-in | An inventory starts with 32 relayed payloads and doubles, but not while the validator lags or its round trip exceeds the view timeout |

For the last cause, a limit only while lagging left 4 of 24 variants of 708054 failing, and with the round trip 1 of 24: the first long inventory preceded both signs.

**Tests.** `simulation/victim_credit_test.go` runs each schedule with 4 ledger IDs; each passed with 24. Just before the fixes, 4 of 6 variants of 39964
and 1 of 6 of 708054 failed. 94897 and 707070 had already drifted, so `ledger/withholding_sources_test.go` shows their causes directly: a catch-up took 5.2 s and takes 3.5 s,
and an inventory had 384 digests and has 32.

**Cost.** A validator that alone holds a liar's whole quota needs up to four more announcements to pass it on.
