# One study took the training time of another

- **Found by** a model's trial of the clients, with two studies of `training_time=20s` whose trainers stop at `task.deadline`.
- **Symptom.** In five rounds each, one trained for 75 s and the other for 17 s. All rounds were paid.
- **Cause.** The holder of the only slot got its study's due time as its deadline, so the other had only the offset between the two tasks.
- **Fix.** The deadline is at most the shortest training time of the competing studies, divided by the turns that they need. Queries do not count. A study competes from its request for a slot until a minute after its due time,
  unless it is paused, left or ended, or its trainer has exited.
- **Failed attempt.** Dividing each study's own training time. A second trial showed that the longer study's turn then covered whole rounds of a shorter one.
- **Cost.** A trainer that stops at its deadline gets half of the shorter time beside a second study, even if that one needs less. A run that begins before the other study competes can still take its whole time, and a query waits for it.
- **Tests.** `agent.TestStudiesThatShareATrainerSlotShareItsTime` gave one study 18 s in four rounds before, and requires 24 s. `agent.TestLongerStudyTakesNoRoundOfAShorterOne` failed with the first attempt.
