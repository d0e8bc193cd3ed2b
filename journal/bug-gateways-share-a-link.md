# Partly open: gateways that share a link fill its queue

- **Found by** a model's review of loosened tests, in virtual time.
- **Symptom.** Ten gateways on one link of 1 Gbit/s queued up to 430 ms on it, which exceeds the view timeout.
- **Cause.** At the end of a round each gained the rate of those that had finished. The next round began at about 1.45 times the link, and each
  gateway took the resulting queue for foreign traffic and raised its floor.
- **Fix.** After an idle minute, the capacity returns to its average over the samples with a queue near the target, if that is over a tenth lower.
- **Test.** `TestTenGatewaysShareOneLink` requires 200 ms again.
- **Cost.** The slowest of their rounds takes 5.16 s instead of 4.84. The change was measured only in virtual time.
- **Still open.** Where the floors together exceed the link, the queue stays. A floor that yields to a queue would again give the link to any other upload
  ([pacing](pacing.md)). `TestTenGatewaysShareOneSlowLink` is an expected failure. The first two rounds, which measure the link, queue up to 2.4 s.

The longest queue of rounds 3 to 6, in ms:

| Gateways, Mbit/s | 2, 1,000 | 8, 1,000 | 9, 1,000 | 10, 1,000 | 11, 1,000 | 12, 1,000 | 20, 1,000 | 5, 300 | 10, 300 | 3, 100 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 211 | 250 | 484 | 429 | 573 | 634 | 953 | 938 | 1,820 | 1,330 |
| After | 211 | 112 | 135 | 141 | 533 | 129 | 949 | 938 | 1,650 | 916 |

| Failed attempt | Result |
|---|---|
| The floor gains nothing while the queue falls, or while the throughput is below it | 336 and 329 ms |
| The floor's gain decays while the throughput is below it | 298 ms |
| Return to the mean capacity of all samples | 419 ms |
| Return to that of all samples with any queue | 148 ms, but a link with 200 ms of jitter was used to 0.78, below the test's 0.8 |
