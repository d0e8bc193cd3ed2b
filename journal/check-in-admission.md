# Why punctual workstations missed the roster

## Problem

`two-giants` has hospitals of 700 and 540 workstations and a 4 s deadline. On 32 idle Zen 3 cores, ca54d32 took 5.5 s to
check in and credited 1,573 of 2,269 workstations. Reading the code gave five causes. Scripted tests reproduce the last
three; we did not measure the share of each in that run.

| Cause | Change |
|---|---|
| A hospital of more than about 330 workstations sent no hints at all, so each of its shares cost twice the CPU | Its first check-ins get hints, up to the same bound on egress |
| On one machine, workstations compete with validators that already verify. Under load, half of those of the small hospitals were late too | A deal takes less than half the CPU ([round-cpu.md](round-cpu.md#the-cpu-of-check-in-and-vector-curve-arithmetic-that-lost)) |
| A workstation fails over after half the timeout, or 3 s. Its own gateway then dropped an unsealed check-in, and the next ones refused it as late | The gateway keeps it, and only the sealed roster makes a check-in late |
| A gateway refused what was still in its queue at the deadline, and sealed each check-in that was verified afterwards as a group of its own, of 16 in all | It goes on forwarding its own hospital's, in groups at doubling intervals |
| The grace period ran while validators verified groups, so notices overtook certificates | Its second half waits for the groups that arrived in the first |

The simulator missed all this because a job's virtual time does not depend on its size or on other jobs.

## Options for the grace period

| Rule | Result |
|---|---|
| A longer one | Any constant is too short for some load, and a liar uses all of it in each round |
| Wait while f+1 gateways announce work | f liars and one check-in that stays undecided at an honest gateway hold the phase open forever |
| Pause while any group is being verified | A liar spreads its groups over time. A mutation test keeps this variant failing |
| **Pause for the groups held at the middle of the grace period** | Chosen. Liars gain only the time to verify their budgets |

## Result

On the same machine `two-giants` passed its three rounds, with `check_in_s` of 3.3, 3.0 and 2.9 s (one run). `skewed`, with
shorter deadlines and simultaneous uploads, took 3.1, 3.2 and 3.1 s against a target of 3 s. Equal hospitals take 2.7 to
3.3 s. On an overloaded machine, `full-count` took 21.6 s to check in with a 15 s deadline, and admitted all 2,400.

100 validators with 10,000 workstations were not run again. A workstation that fails over before the deadline still has
its shares verified twice.

## Two more causes

In one of three runs of b92a03e with 60 validators on a busy machine, a punctual check-in missed the roster of a 6 s deadline,
after two aborted rounds. No log of that run exists, and one run of a similar scenario did not repeat it, so its cause is not
proven. We first looked for state that an abort leaves behind, in the timer's budget, the deferred messages and the last
heartbeat, and found none. Scripted tests lose such a check-in in two other ways:

| Cause | Change |
|---|---|
| The gateway is still in the previous round. It holds the request and announces nothing until it turns unready, which takes a heartbeat of 2 s and then 5 s. Only a deadline under 7 s is shorter than that | It announces its waiting workstations once f+1 validators are in a later round |
| Silence counted as "no work", also while the heartbeat that announced a check-in was in transit | The roster notice waits until each connected validator with a missing workstation has stated that its deadline has passed |

The second change costs a roster with absentees one network delay, or up to 5 s if a validator dies just before the deadline.
Dropout notices do not wait in this way, because every close would then wait for the slowest link. An upload is announced
from its first byte.

The simulator shows a third way: a gateway that is unready for a moment sends the check-in to a faulty one, which held it for the
client's stall timeout of 30 s.
