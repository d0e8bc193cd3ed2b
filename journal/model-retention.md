# Model retention

## Problem

A trial as a new user paused training and found no command that saves the model. Validators also deleted a model after
16 published rounds, which is under three hours, even if a proposal had replaced it by mistake. No check saw this,
because the simulator and the promise check asked only for what `retained_rounds` promised.

## Rule

| Option | Models after a year of 10-minute rounds | At 20 MB each |
|---|---|---|
| The last 16 | 16 | 0.3 GB |
| All | 52,560 | 1 TB |
| The last 16, 24 hourly, 30 daily and one for every 30 days (chosen) | About 80 | 1.6 GB |

- The list is part of the snapshot. A local policy would leave a wiped validator unable to know what to fetch.
- A tier keeps the first model of a period, so the choice does not change while the period lasts.
- A tier counts periods that have a model. With an age limit, the first round after a long pause would delete the
  hourly and daily models at once.
- A pin takes a quorum, because it costs every hospital disk space. Voting can take days, so the open proposal already
  holds the model. One such proposal for each hospital bounds what f hospitals can make the others keep.

Manifests are artifacts, named by digest. In the snapshot, each replacement could add 192 KiB for good, and snapshots
have a size limit.

## A consequence for catching up

The fetcher took missing artifacts in rotation, at the rate of the node's updates. That was harmless while a file that
all peers had lost left the list after 16 rounds. Now it can stay for good, so the fetcher prefers the artifact with the
fewest passes over the peers, and repeats a pass at two requests a second.

## Version 1

Its snapshots do not hold earlier manifests. A model that was replaced before the upgrade is kept if it is still among
the last `retained_rounds`, without a manifest digest.
