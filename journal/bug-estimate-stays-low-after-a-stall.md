# The pacer's estimate stayed low after a stall

Found by a model's [trial of deadlines](trial-of-deadlines.md#a-healthy-hospital-on-3-mbits-missed-its-bound): after one batch the estimate was 1 Mbit/s, and the next batch missed its bound.
The remedies so far needed an explicit approved rate.

## Cause

In virtual time, a link that carries a twentieth of its rate for 2 s at the end of a transfer leaves the estimate there, or at the lowest sample of 0.9 Mbit/s. That is right for those 2 s.
But a sample needs q−1 busy connections. Transfers to fewer validators then got 5 to 24% of an uplink of 3 to 300 Mbit/s, for as long as they lasted.
Without the stall, the estimate was right at each of those rates. The original run was not repeated.

## Fix

Without an approved rate, a direction that gets no sample returns to 90% of the most that it has carried without a queue, up to the 100 Mbit/s that the bounds assume.
It uses the ramp of an approved rate, and the next sample ends that. `pacing.TestRateWithoutApprovalReturnsToWhatTheLinkHasCarried` shows it.

| Failed | Why |
|---|---|
| Treat the default as an approved rate | Links of 3 and 15 Mbit/s got a queue of 1 s, which no sample ended |
| Return to the highest throughput of all samples | The first samples of an uplink measure its buffer, so the queue was the same. Ten gateways on one link also overshot |

## Limit

A link that stalls before its first sample without a queue has nothing to return to. It needs an approved rate, or a transfer to a quorum.
