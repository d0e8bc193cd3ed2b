# After a gateway's start, `task.deadline` assumed 1 Gbit/s

A model's trial of earlier faults found it. At 3 Mbit/s, an update that was ready before the deadline lost the first round after each start.

**Cause.** The lead in the opening came from the pacing estimate, which starts high so that it does not leave a fast link idle.

**Fix.** The lead uses no more than the highest throughput that the uplink has shown, starting from 1 Mbit/s. Storing the estimate would not help
the first start, and a link that is never full never counts as measured.

**Test.** `TestProvenSendRateNeverExceedsTheLink` and `TestOpeningStatesTheLeadOfTheProvenRateAndTheEndOfThePeriod`.

**Cost.** With a large model, `task.deadline` is up to half a round earlier in a gateway's first round. `link_mbit_s` avoids that.
