# A restart during a repetition lost the finalized step

Found by a model's trial of the measured error, with restarts.

- **How it showed.** An agent restarted after its check-in for the repetition and before its upload. It had the held update, but was refused for "other secrets", and the round was applied without it.
  With one workstation offline, that window is the whole `check_in_timeout`.
- **Cause.** Mask secrets were never stored, so a restarted workstation missed its round. In other rounds its trainer learns of the loss. Here it had been told `finalized`.
- **Fix.** In a repetition the update exists before the check-in. The agent draws one seed for the secrets and the rounding, and stores it with the check-in before it sends that (`workstation/stored_check_in.go`).
  A restarted agent sends the same check-in, also after the roster, and masks the same bytes. Validators are unchanged.
  An agent with a last round also exited at its restart, because only its memory knew that a repetition had extended that round. It now derives this from the held update.
- **Cost.** In a repetition only: two small synced writes, two hashes of the trained file, and once in each process a hash of the executable.
- **Tests.** `agent.TestRestartDuringARepetitionKeepsTheFinalizedStep` failed before. `workstation.TestEachRestoredCheckInMasksTheSameBytes` and `TestStoredCheckInMasksNoOtherVector` check the argument below.

| Other option, not built | Obstacle |
|---|---|
| A second check-in replaces the first | It changes the ledger's rules, and does not help after the roster |
| Store the seed, and erase it before masking | A restored copy has it again, and would mask with other rounding |
| Add the step to the next update | The model has moved, so that is no round's mean |

## One set of secrets still masks one vector

The argument needs no erasure, so it also holds for a restored copy, and for two machines that run copies at once. The vector is a function of these inputs, and the stored content fixes each.

| Input | Fixed by |
|---|---|
| The global model, the settings, the levels and the digits | The digest of the opening, which also names the round |
| The trained file, with its metrics | Its hash. `Mask` checks that again, and `MaskEncoded` is refused |
| The weight and the scale | The stored sample count and the round's one certified roster |
| The random rounding, the carries and the metrics' draws | cSHAKE256 of the seed and the roster's digest. Chunks take their seeds in order, whatever the number of cores |
| The factors on the metrics' weights | The workstation's key, without which the file does not open |
| The encoder | The hash of the executable. Its kernels give the same bits on every CPU |

So a second upload is a copy of the first, as after a failover. With two mask layers the proofs' nonces are a function of the witness and the statement, so a second process answers as the first would have.

A round has a second roster only after a quorum has lost its data. The file records the roster before the first masking, and refuses another.
If the agent's directory is restored as well, from between its check-in and that masking, the second vector has another weight. It also has independent pair masks, because each pair seed covers the roster's digest.

The file is encrypted like the held update, and erased with the round's result. Whoever opens it has the workstation's key, and so also has the held update beside it. The further gain is that workstation's pair seeds for one round, which a faulty workstation has too.
Under `differential` nothing is stored.

## Follow-ups

A model's reading and trials of this change found two faults.

| Symptom | Cause and fix | Test, which failed before |
|---|---|---|
| A restored check-in was sent again after its first masking | A quorum that had lost the roster could admit it again. `Mask` refuses the new roster, so the workstation would count as a dropout, whose mask key is released, and the lost history may have released its other secret. Only the validators' `last-release.json` prevented that. A file with a roster now sends no check-in. A copy of the file from before the masking still does | `workstation.TestRestoredCheckInIsSentOnlyBeforeItsFirstMasking` |
| With a `training_time`, a restarted agent logged that an applied update "was never applied" | It holds the file on seeing the repetition's task, and that round can end before it enters it. It now checks that round's result and its credit first. The test sets up this state directly, and the trial was not repeated | `agent.TestUpdateThatAnEarlierProcessHasAppliedIsDroppedWithoutAWarning` |

## Left

Only the agent has the update, so one that is down for all of the repetition's check-in or uploads loses the step. So does one that restarts with another executable after its check-in, because that could round differently.
`agent.TestAgentThatIsDownForARepetitionKeepsItsStep` expects the first failure.

No fix can put that update into the repetition. The repeated round aborted because its encoding does not represent the updates, so the validators' shards cannot give the step, and opening one alone would unmask it.
The repetition needs a new masking by the one machine that has the file, and waiting for that machine lets any workstation that is switched off stall the study.
Submitting the old step in a later round would sign it as trained on a model that the trainer never saw, and would displace that round's own update.
