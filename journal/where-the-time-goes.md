# Where the time goes

## Question

In a round at full size, when do half, 90% and all of the hospitals end each phase, what are their machines doing until then, and how far is that from the hardware's limit?
One machine cannot answer that: its 32 cores stand for 480 to 960, and the updates of `foundation` need 200 GB. The smallest set that gives each validator its own cores,
link and disk is one machine for each, with further machines for the members.

## Method

Each runner samples its machine every 100 ms: the cores' busy and stolen time, the bytes of the network interface, the busy time of each emulated link, and that of the disk.
A hospital's phase runs from its previous event to its own, and counts only until the time at which 90% of the hospitals have ended it.
The resources overlap. *Waiting* is what the busiest resource of each sample left unused.
