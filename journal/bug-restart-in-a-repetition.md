# A restart during a repetition loses the finalized step

Found by a model's trial of the measured error, with restarts. It is open.

- **How it shows.** An agent restarts after its check-in for the repetition and before its upload. It has the held update, but is refused for "other secrets", and the round is applied without it.
  With one workstation offline, that window is the whole `check_in_timeout`. Only the agent's log tells.
- **Cause.** Mask secrets are never stored, so a restarted workstation misses its round. In other rounds its trainer learns of the loss. Here it has been told `finalized`.
- **Options.** None was built.

| Option | Obstacle |
|---|---|
| Store a seed of the check-in, encrypted, and erase it before masking | It ends the rule that one set of secrets masks one update, for a directory that is restored from a copy. It is the likeliest fix, and needs that argument first |
| Seal the roster once the workstations of the repeated round have checked in | Other punctual workstations would lose the round's credit |
| Add the step to the next update | The model has moved, so that is no round's mean |

An agent that is down for the whole repetition loses the step under every option, because only it has the update.

- **Test.** `agent.TestRestartDuringARepetitionKeepsTheFinalizedStep` expects the failure.
