# A command that exits slowly lost its credit

**Found by** a model's [trial of studies under faults](trial-of-studies-under-faults.md), in which two Python commands wrote their updates 0.9 and 0.5 s before the deadline and got no credit. The cause was unknown.

**Reproduction.** Four validators and eight agents ran on 4 cores. Each command wrote its output 0.5 to 0.9 s before `FEDLEDGER_DEADLINE`. One run each:

| Command | Busy loops | Updates lost |
|---|---|---|
| Plain Python | 48 | 0 of 96 |
| With `import torch` | 24 | **36 of 40** |
| The same, after the fix | 24 | 7 of 40, all in the first round |

**Cause.** The agent reads the output when the command exits, and an interpreter with PyTorch needs seconds for that on a busy machine. The round had ended by then, in each round again.

**Fix.** The agent measures the time from the output's last change to the command's exit, or to its interruption. The next deadline is earlier by three times that, and by at most half of the available time.
The reserve shrinks by a quarter with each faster run.

**Cost.** That much training time.

**What stays open.** An agent's first run has no measurement. Taking a complete file at the deadline would fix it, and was rejected: a wrapper may still add noise to that file, or reject it with its exit status.
A trainer on the socket is not affected.

**Tests.** `agent.TestDeadlineOfACommandLeavesTheTimeOfItsLastExit`. `TestFirstOutputOfACommandThatExitsLateIsSubmitted` expects the open failure.
