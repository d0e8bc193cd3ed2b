# One due time for a task

A study with a `training_time` publishes its task before its round, and trainers run until `task.deadline`. Each process used to derive that time alone, which made it
[late](bug-late-gateway-states-a-late-deadline.md) at some and [early](bug-restarts-shorten-the-training-time.md) at others. Two requirements pull against each other:
no stated time may be after the end of check-in, and no fault may shorten the training.

## Options

All were judged by argument, and only the last was built.

| Option | Why not |
|---|---|
| An agreed time in the result votes | Each process still reads it with its own wall clock. An outage between the votes and their block shortens the training |
| The remaining time in heartbeats, and the (f+1)-th earliest | A heartbeat that has waited 20 s in a socket is 20 s late, and that is the reported fault. Liars can also support a late time until it is stated, and then the earliest honest one |
| Saving the time, and using the wall clock after a gap | A wrong clock then shortens or lengthens it, and a light gateway cannot tell a gap from a slow round |
| Requests and answers, with a quorum of promises | Chosen |

## Design

- **A validator confirms its own time** once a quorum has answered that it has the task. Until then the whole training time remains, so an outage at the issue costs none.
  It takes the (f+1)-th earliest answer, which is not before the earliest honest one, and never ends check-in by an earlier time.
- **A gateway states the q-th latest confirmed time.** Check-in ends once q timers have expired, and two quorums share an honest validator. This needs no bound on delays.
- **An answer counts from its request** for a stated time, and from its receipt for a validator's own. A held message thus errs on the safe side in both.
- **If the two bounds differ by over 0.5 s,** the process waits up to 2 s for further answers. A liar therefore takes at most 0.5 s while the honest validators answer.
- **A restart continues the saved time,** without the downtime, and f+1 peers then correct it. The saved wall-clock time only limits that correction, so that the earlier promise holds.
- **The workstation also counts from its request,** and repeats one that took over 0.25 s, as a long poll does. Through another hospital's validator it takes the median of 2f+1.

A model's trial of the first version found three faults: [tasks with the same agreed time](bug-frozen-agreed-time-removes-the-training-time.md), [halts](bug-halt-uses-up-the-training-time.md) and [an outage just after the issue](bug-early-outage-removes-the-training-time.md).

## Cost and limits

- For each task with a training time, each validator asks the others two or three times, and so does a gateway with a waiting workstation. A task without one costs nothing.
- A validator syncs one small record every 10 s during a training time, and more often in its first 40 s.
- If fewer than f+1 validators keep running, the training lasts longer by the downtime and up to 10 s. A lost round would cost more.
- Without a quorum, a gateway serves only a task whose time it has stated before.
- If a liar states an early time and an honest validator does not answer either, which exceeds f, a gateway states the early one. Check-in still ends on time.
- A member's gateway asks on behalf of its workstations, which trust it. Monotonic clocks that drift apart by more than `check_in_timeout` in one training time are not corrected.

## Simulation

`fedledger-simulate --studies --max-training-time 3h` draws training times from a minute upward. Workstations train until the stated time or beyond it,
and check-in must last `check_in_timeout` longer than both that time and the study's setting whenever one is missing.
Two failures of the first sweeps were errors of that check: a time that had already passed, and a workstation that had checked in before it trained again.
With hours, the limit on events failed, because each tick cancels a timer for the deadline and the simulator counted all of them at that moment. It now counts a canceled timer at its cancellation.

The final sweeps passed 222 schedules, of which 12 had up to 3 hours. With `--stalls`, 2 of 20 more showed [a fault](bug-restart-loops-prolong-a-training-time.md), and 40 passed after its fix.
