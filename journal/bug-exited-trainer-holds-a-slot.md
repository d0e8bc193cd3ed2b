# A socket trainer that had exited blocked the other studies

- **Found by** a model's trial of the core, with two studies and the default `max_running_trainers=1`.
- **Symptom.** The workstation lost all rounds of one study "while the trainers of other studies ran", although none ran. That lasted for the other study's whole `training_time`.
- **Cause.** A trainer counted as present if it had fetched the previous task, and the agent held the slot for it from the offer on.
- **Fix.** Before its round, a socket task takes the slot only once a trainer asks for it. It returns the slot after 5 s without an open request, and takes it again for a restarted trainer.
- **Limit.** A trainer that exits during its run is noticed only if it waited for the task's end, as `run_trainer` does. A `receive_tasks` loop [now does too](bug-hangs-that-no-watcher-ended.md). Any other keeps the slot until its round ends, which [costs no round](trainer-overlap.md) unless the limit is strict.
- **Cost.** None that was measured.
- **Test.** `agent.TestSocketTrainerThatHasExitedBlocksNoOtherStudy` failed before, for an exit between two runs and for one during a run.
