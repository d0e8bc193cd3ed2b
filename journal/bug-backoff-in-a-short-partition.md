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
