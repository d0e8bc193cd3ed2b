# A repair resumed 2 s late after a partition of under 5 s

- **Found by** a model's review of the [close bound](close-bound.md), and reproduced in virtual time.
- **Symptom.** A request was repeated up to 4 s after the partition, and the term R allows 2 s.
- **Cause.** Each repetition doubled the interval, unless the heartbeats showed the source as unreachable, which takes 5 s.
- **Fix.** Two repetitions for each answer leave the interval as it is, if no answer at all has arrived during it. Backoff exists for copies
  that fill a link, and those do arrive. The slow link of `TestAnswersThatQueueOnASlowLinkAreNotRequestedWithoutEnd` gets 83 shards, as before.
- **Test.** `TestFetchResumesWithoutBackoffAfterAnUndetectedPartition`.
- **Cost.** A silent source gets two more requests.
- **Still open.** A faulty source that stays connected and sends useless answers restores the delay:
  `TestUselessAnswersCauseNoBackoffInAnUndetectedPartition` is an expected failure. These rules would ignore it, and exceed that link's limit of 90 shards:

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
(`aggregator.TestRepairResumesSoonAfterItsRequestsWereLost`, an expected failure). Each useful answer restarts the interval of all requests, since theirs may queue behind it.

**A short partition alone does not cause this on real connections.** Those tests discard the messages. Package `transport` sends the unacknowledged ones again on its next connection,
and drops them at an age of 10 s. After partitions of 0.1 to 4.9 s, a request and an answer arrived within 2.03 s (`transport.TestShortPartitionLosesNoMessage`).
The delay needs another loss, such as a full queue, a source that crashes with the request, or two broken connections for one message.
