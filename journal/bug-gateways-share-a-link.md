# Partly open: gateways that share a link fill its queue

- **Found by** a model's review of loosened tests, in virtual time.
- **Symptom.** Ten gateways on one link of 1 Gbit/s queued up to 430 ms on it, which exceeds the view timeout.
- **Cause.** At the end of a round each gained the rate of those that had finished. The next round began at about 1.45 times the link, and each
  gateway took the resulting queue for foreign traffic and raised its floor.
- **Fix.** After an idle minute, the capacity returns to its average over the samples with a queue near the target, if that is over a tenth lower.
- **Test.** `TestTenGatewaysShareOneLink` requires 200 ms again.
- **Cost.** The slowest of their rounds takes 5.16 s instead of 4.84. The change was measured only in virtual time.
- **At first still open.** Where the floors together exceeded the link, the queue stayed. [A second fix](#the-floor-forgets-its-gain-too) covers that.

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

## The floor forgets its gain too

A trace of one of ten gateways on 300 Mbit/s showed why the first fix did not suffice. At each round's end its floor rose from 22 to 37 Mbit/s, and its share is 30.
The next round then queued 1.1 s until that floor fell. The average of the first fix came only from the round's last samples, since all others had a long queue.

- **Fix.** After an idle minute, the capacity returns to the mean throughput of all samples with a queue, if there are enough and it is over a tenth lower. The floor returns to two thirds of that, but not below its lowest value among those samples.
- **Tests.** `TestTenGatewaysShareOneSlowLink` was an expected failure, and now runs six rounds. `TestAnotherUploadDoesNotTakeTheLinkOverSeveralRounds` guards the limit on the floor.
- **Cost.** On 300 Mbit/s, rounds 3 to 6 take up to 16.5 s for a minimum of 15.7. Round 3 took 16.0 s before. All figures are in virtual time.
- **Still open.** The first round has no measurement, and queues up to 2.5 s. Its floors can be too high for two more (`TestTenGatewaysShareOneVerySlowLink`, an expected failure).

| Longest queue of rounds 3 to 6, in ms, for ten gateways on | 1,000 Mbit/s | 500 | 300 | 200 | 100 |
|---|---|---|---|---|---|
| Before | Under 200 | 1,018 | 1,754 | 2,347 | Not run |
| After | 152 | 149 | 105 | 147 | 1,284 in round 3, then 277, 217 and 137 |

| Failed attempt | Result |
|---|---|
| Always lower the floor to two thirds of that mean | A link with 200 ms of jitter was used to 0.73, below the test's 0.8 |
| No lower limit on the floor | It passed all earlier tests. But beside another upload, eight rounds slowed from 8.8 s to 13.2 s |
