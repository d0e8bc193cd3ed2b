# When a model is downloaded a second time

## Problem

After 60 s without the model, each agent asked another hospital too. Behind a slow link, its own validator was still fetching that model, and now shared the link with a copy for each agent.
The same 60 s also ended the wait for a model that was arriving, so a large one caused further downloads over a full link.

## Options

| Rule | Verdict |
|---|---|
| A timeout from the size and the approved rate alone | Fails on a link below its approved rate, and makes a gateway that withholds the model cost as long as a real transfer: 79 minutes for 40 copies of 400 MB at 30 Mbit/s |
| Never leave a ready own gateway | One that is stuck costs every round |
| **Progress, under a bound from size and rate** | Chosen |

A heartbeat for a pending model says whether the gateway has received chunks since the last one. Any chunk counts, because the gateway may need shards, sums or stripes first, and because a second download
harms exactly when the link is in use. Only an own gateway's word counts, for at most a round. Once a body begins, the silence timeout covers a stall, and the approved rate bounds a trickle.

## Results

12 agents and their validator behind one shaped downlink, a model of 36 MB, 200 s for uploads, and the default approved rate. One run for each cell.

| Downlink | Before: second downloads | Result | After: second downloads | Result |
|---|---|---|---|---|
| 2 Mbit/s | not counted | Model after 107 to 113 s | not counted | Model after 96 to 99 s |
| 1.7 Mbit/s | 12 | All credited after 153 s | 0 | All credited after 119 s |
| 1.5 Mbit/s | 24 | All 12 lost | 0 | All 12 lost |
| 1.2 Mbit/s | 12 or more | All 12 lost | 0 | All 12 lost |

The second downloads are gone, but no run shows that this alone saves a round. In the last two rows the validator itself did not get the model in time: 36 MB take 192 and 240 s there.

The timeout of a countersignature had the same fault. It now grows by 30 ns for each parameter, ten times the portable fingerprint kernel. That is derived, not measured on slow machines.

## A gateway that is not ready

It was left after 3 s, whatever it was fetching. It now keeps its workstations for 6 s after each heartbeat with progress, and a download tries it even if a probe found it not ready.

## A gateway that is catching up

It refused the request, so each of its workstations downloaded from another hospital, if [only the aggregate](aggregate-downloads.md). It now holds its own workstations' downloads, and they try it even if a probe found it catching up.
The rule above then applies: they stay while it receives chunks, and otherwise ask elsewhere after the silence timeout. Their request stays open, so its readiness withdraws those downloads.

The hold ends 30 s after the first held download, and starts again only once the gateway has served the round. Any chunk counts as progress, so one that never catches up could otherwise cost every round.
The tests run in virtual time, and no run of real processes has measured the gain.

Not covered: a catch-up of more than 30 s, one that receives only small messages for longer than the silence timeout, and an emptied gateway that does not yet know the workstation's key.
