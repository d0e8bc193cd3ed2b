# Do paused agents cost others their check-in?

In [an earlier trial](trial-of-the-last-rules.md), four agents missed a check-in of 5 s while 16 of a hospital's 80 were paused at a time, and the record did not say which.
A model repeated that with real processes on 3 cores, at a load average near 220: four validators, 86 agents, and 120 s of pauses of 1 or 5 s, each for 16 random agents of the large hospital. It recorded every pause.

| Parameters | Rounds | With a missing credit | Missing credits | Least time that such an agent was paused in the round's first 5.5 s |
|---|---|---|---|---|
| 20,000 | 11 | 8 | 27 | 4.6 s |
| 1,000,000 | 8 | 4 | 9 | 5.5 s |

No bug. Each agent without a credit was itself paused for nearly all of that check-in, and every other agent was credited in every round.
