# The heap that grew for 500 rounds is no leak

**Found by** a model's soak, in which a validator's heap grew from 15 to 70 MB in 547 rounds.

One of 4 validators wrote a heap profile every 30 s, through 1,500 rounds of 8 workstations and 20,000 parameters. Its live heap grew from 13 MB to 55 MB
by about round 500, fell to 39 MB by round 950, and stayed there. 40 MB of the growth were Pebble's buffers (`manual.New`), which hold its memtables and its
block cache. Nothing was changed.
