# A replacement delayed the failover from invalid shards

**Found by** a model's trial of [replacements](replacing-batches.md#a-gateway-that-corrupts-its-shards). A gateway learns that its shards are invalid from the answers to whole shards, and a replacement starts those again.
In the test its workstation was refused after 39 s instead of 26.

**Partial fix.** A gateway replaces no batch while some validator lacks a valid shard after a whole copy, and none outside its hospital has acknowledged any. The refusal then comes after 26 s.
Only the answer to a probe counts. That follows the shard, so a liar cannot prevent replacements from the start, and one honest acknowledgement ends its effect for the phase.

**A change of the test's link.** Its queue sent a draft's manifest after the shards of all other validators, so no answer came before the last. A real manifest waits only on its own connection, and the model now does the same.
With that link and without the rule, the refusal still takes 39 s.

**What stays open.** The trial's run on real processes did not improve: `close_s` was 54.4 s, against 53.2 before and 31.7 without replacements, one run each.
A trace shows that its last replacement started 25 s before the first answer. Until a shard has arrived, such a gateway sees exactly what an honest one does, which must replace its batch to end in time.
So only giving up those replacements removes the delay. Failing over after one lost copy instead of two would have saved 13 s of that trace. It was not built, since an outage also loses first copies, and the standby's batch would then share an honest gateway's link.

**Tests.** `gateway.TestReplacementDoesNotDelayTheFailoverFromInvalidShards` is an assertion, and `TestEarlyReplacementDoesNotDelayTheFailoverFromInvalidShards` expects the open failure.
