# A wait for the trainer slot ends before it costs a round

**Found by** a model's trial of studies under faults. With the default of one slot, a workstation missed the rounds of a study without a `training_time` while another study's trainer ran.
Four earlier fixes each removed one way in which a slot was held for too long: by [an exited trainer](bug-exited-trainer-holds-a-slot.md), by [a late deadline](bug-one-study-takes-the-training-time.md), by a longer study, and
[after a long round](bug-longer-study-takes-the-slot-after-a-long-round.md). A trainer in another language that exits during its run still kept its slot, because nothing distinguishes it from one that trains.

## No strict limit can keep every round

Let one study's run take longer than the time between two rounds of another, as an hour does beside the default period of 10 minutes. Any start of that run then covers a whole round of the other study.
With one slot, either that round is lost or the long run never starts.

| Option | Result |
|---|---|
| Shorter turns for the long study | Helps only a trainer that stops at its deadline, and the default `submit_timeout` would cut an hour to 90 s. Not built |
| End the long run, and repeat it | It never finishes. Not built |
| Suspend it with SIGSTOP | Both still hold their memory, which is what the limit is for, and the agent does not own a socket trainer. Not built |
| No limit by default | Runs would overlap although they fit one after the other. Not built |
| **Wait only as long as the round allows** | Chosen |

## The rule

With `allow_trainer_overlap`, a task with a training time waits until its due time is one turn away, or the duration of its last run if that is longer. If that run took under half a turn, twice its duration suffices: a model's trial found that the first rule started a run of 2 s beside one of 21 s, although both fit into 30 s (`agent.TestRunsThatFitOneAfterTheOtherDoNotOverlap`). A task without one waits a quarter of `check_in_timeout` or `submit_timeout`, whichever is shorter.
It then starts without a slot, and the log says so. No state of another study's trainer can therefore cost a round. Runs that fit one after the other still take turns.

A new `config.toml` has the key. One without it keeps the strict limit, on which its user may rely.

**Cost.** If the memory does not hold both trainers, one fails, and counts as a dropout instead of being absent. With the strict limit, a run that hangs still keeps its slot until its round ends, because ending it at its turn would cost each slower trainer its credit. A first run that needs more than its turn can still start too late, because its duration is unknown.

| Runs of 35 s in a `training_time` of 50 s, beside runs of 5 s, until two long ones are credited | Rounds lost before | Now |
|---|---|---|
| The short study has no training time | 13 | 0 |
| It has one of 10 s | 4 | 0 |

**Tests.** `agent.TestRunOfAnotherStudyCostsARoundOnlyWithoutOverlap` and `TestTrainerThatExitsUnnoticedCostsNoRoundOfAnotherStudy` failed before. The earlier tests of turns now run with the strict limit.
