# `foundation-late` on many machines

## Question

With updates that arrive over 90 s, dropouts, kills and liars, where does the time from the deadline to the last hospital's model go, before and after the changes of sealing, relays and downloads?
One machine cannot answer that: a round's updates are 240 GB, and a scaled copy spends its cores on 240 processes' heartbeats instead of on the links.
The smallest set is that of [`foundation`](foundation-runs.md), with six more machines for the standbys' memory: 31 of 6 cores for the validators, 24 of 8 for the members, and one for the merge.
