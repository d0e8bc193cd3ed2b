# A repair resumed 2 s late after a partition of under 5 s

- **Found by** a model's review of the [close bound](close-bound.md), and reproduced in virtual time.
- **Symptom.** A request was repeated up to 4 s after the partition, and the term R allows 2 s.
- **Cause.** Each repetition doubled the interval, unless the heartbeats showed the source as unreachable, which takes 5 s.
- **Fix.** Two repetitions for each answer leave the interval as it is, if no answer at all has arrived during it. Backoff exists for copies
  that fill a link, and those do arrive. The slow link of `TestAnswersThatQueueOnASlowLinkAreNotRequestedWithoutEnd` gets 83 shards, as before.
- **Test.** `TestFetchResumesWithoutBackoffAfterAnUndetectedPartition`.
- **Cost.** A silent source gets two more requests.
- **At first still open.** A faulty source that stayed connected and sent useless answers restored the delay, until [the third attempt](#the-fix-for-faulty-sources).
  These rules would ignore it, and exceed that link's limit of 90 shards:

| Evidence that copies fill the link | Shards for 30 |
|---|---|
| None: two repetitions never double | 107 |
| The same source has answered in the interval | 107 |
| The same source has ever sent a copy | 107 |
| k sources have answered in the interval | 132 |

## A second attempt

The repair hid from its fetcher the late answers for batches that were already complete, and counted the validator's own empty answers. With both corrected,
a request backed off only if f+1 sources had sent a late answer in the interval, which liars cannot fake. It was reverted for two reasons.

It costs slow links. These are the shards served for 30 needed ones in that test, by the link's time for one:

| Rule | 0.3 s | 0.4 s | 0.45 s | 0.6 s | 1 s |
|---|---|---|---|---|---|
| The present one | 66 | 83 | 95 | 95 | 107 |
| f+1 sources | 66 | 83 | 125 | 144 | 173 |
| The same, and silence also suspends an earlier backoff | 66 | 99 | 135 | 149 | 193 |

And it is not enough. With 4 liars of 13 and a partition of 2.5 s, a whole validator resumes its repair after 7.75 s, and after 3.75 s with that rule
(`aggregator.TestRepairResumesSoonAfterItsRequestsWereLost`). Each useful answer restarts the interval of all requests, since theirs may queue behind it.

**A short partition alone does not cause this on real connections.** Those tests discard the messages. Package `transport` sends the unacknowledged ones again on its next connection,
and drops them at an age of 10 s. After partitions of 0.1 to 4.9 s, a request and an answer arrived within 2.03 s (`transport.TestShortPartitionLosesNoMessage`).
The delay needs another loss, such as a full queue, a source that crashes with the request, or two broken connections for one message.

## The fix for faulty sources

An answer now counts only if its source owed one, and a request waits for other answers or backs off at once only if f+1 sources have sent such an answer in its interval.
The second attempt had let unrequested answers count, and had still let any single useful answer restart the interval. The rule covers shards and shard sums.

Both tests were expected failures, and are now assertions. With 4 liars of 13, the repair resumes within 1.75 s after nine partitions of 0.5 to 4.9 s. It took 7.75 s after one of 2.5 s.

**Cost.** A link that shows no progress and takes more than about 2 s for f+1 shards carries more copies. A real connection reports the progress of large shards, which the test's link does not:

| Shards served for 30 | 0.3 s | 0.4 s | 0.45 s | 0.6 s | 1 s |
|---|---|---|---|---|---|
| Before | 66 | 83 | 95 | 95 | 107 |
| After | 66 | 83 | 95 | 131 | 116 |

A variant that ignored useful answers only for two repetitions served 127 and 127, and resumed 3.75 s after a partition of 4.5 s.
