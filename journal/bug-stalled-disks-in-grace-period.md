# Stalled disks at f+1 validators ended the grace period

**Found by** a model's trial of outages: the syncs of 2 of 4 validators blocked for 20 s around the upload deadline, and the round aborted.

**Cause.** Heartbeats go on while syncs block, so no timer saw an outage, and no batch got q acknowledgements. The pause for overload
has since covered that case, but only for ten `grace_period`: a stall of 5 minutes still cost 5 of 9 credits in virtual time.

**Fix.** A validator pauses its grace period, without a bound, while its ledger's sync has lasted over 5 s. The notices then lack a quorum.

**Test.** `deadline.TestStalledDisksCostNoCredit`, for check-ins and uploads.
