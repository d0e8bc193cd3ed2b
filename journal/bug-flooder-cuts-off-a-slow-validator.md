# Open: a flooder cuts off a validator on 2 Mbit/s

- **Found by** a model's trial of slow links, on real processes. One of 4 validators has 2 Mbit/s and the others 30, the model has 400,000 parameters, and one validator has the fault `flood`.
- **Symptom.** The slow validator stays in round 1 for minutes while the others close it, and its 5 workstations get no receipt.
- **Cause.** The flooder has its ledger quota of 12 MiB ordered in each round. That takes 56 s at 2 Mbit/s, and no bound H includes it. The flooder also sends its own copy beside the one that the validator fetches.
  In virtual time, the slow link then carried 20 MiB in 96 s, where L + Q is 69 s. Without that copy it took 56 s.
- **Test.** `ledger.TestQuotaOfAFlooderStaysInsideTheBoundOfAStepOnASlowLink`, an expected failure.

## A failed attempt: budgets in time of the link

We first blamed the flooder's requests and its frames without a grant, since their price in processor time admits megabytes a second.
A build charged them to an eighth of the approved rate for f hospitals, with a shared pool, and stopped reading a hospital in debt. One run each:

| The flooder sends | Emulated window | Before | With the budgets |
|---|---|---|---|
| Everything | 4 MiB | Cut off | Cut off |
| No large payloads | 4 MiB | Cut off | Cut off |
| Everything | 128 KiB | Not run | Cut off |
| No large payloads | 128 KiB | All credited, in 75 s | All credited, in 90 s |

It gained nothing, and was dropped. The runner's link buffers 4 MiB for each connection behind the bottleneck, so a receiver that stops reading does not stop the sender there.
A real receiver stopped at 128 KiB. With that window the requests alone cut off nobody, so the scenario overstates them, and the quota remains.

A fix needs a smaller quota for each kind of payload, or a bound H that waits for a validator's lag. The first changes which blocks are valid, and one honest payload can have 4 MiB. The second adds Q to each liar's hold.
