# The runner charged two rounds' egress to one

**Found by** a model's trace of the messages in `TestWeakHospitalsKeepTheirCreditOverRealTCP`, which sometimes failed.

**Symptom.** Round 1's `max_egress_bytes` included 12 MB of round 2's shards, if the validator on the slow link served round 1 late.

**Cause.** The runner charged a validator's egress to a round until it served that round's result. But a validator that still
fetches stripes already sends the next round's shards, and then its sums.

**Fix.** Egress after a validator has executed a round's roster counts toward that round at the earliest.
The test is unchanged. With this and [the other fix](bug-initial-model-fetched-during-its-write.md), 48 runs, six at once on three cores,
gave 20.2 to 28.1 MB per round against its limit of 39.6.

**Test.** `TestEgressAfterTheNextRosterCountsTowardTheNextRound`.

**Cost.** None.
