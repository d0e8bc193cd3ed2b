# `foundation-late` on many machines

## Question

With updates that arrive over 90 s, dropouts, kills and liars, where does the time from the deadline to the last hospital's model go, before and after the changes of sealing, relays and downloads?
One machine cannot answer that: a round's updates are 240 GB, and a scaled copy spends its cores on 240 processes' heartbeats instead of on the links.
The smallest set is that of [`foundation`](foundation-runs.md), with six more machines for the standbys' memory: 31 of 6 cores for the validators, 24 of 8 for the members, and one for the merge.

A second question needs 120 machines, because its updates are 480 GB: with uploads that resume, is `ten-times` within twice the limit that its local links allow, and does it keep every credit?

A third: are `foundation` and `full-size`, whose updates come at once, no slower than before these changes, and is the first round of `full-size` still slower than the others? They need their usual 55 and 60 machines.
