# A trainer got the outcome of another update

- **Found by** two models' trials, of the clients and of the core: 6 of 21,841 outcomes in random runs were wrong.
- **Symptom.** After `study leave` and `study join`, or a late acceptance of the policy, `task.send` returned `refused` or `round_aborted` at once. The agent then submitted that update, and it was credited and applied.
- **Cause.** The socket identified an outcome by the task's number, but a task keeps its number when it is offered again. Reading the code showed four more cases:

  | The update | Got | Gets |
  |---|---|---|
  | Is for a withdrawn task | The record of an earlier, postponed round | `absent`, with the reason of the withdrawal |
  | Is a second, different one for the task | `finalized`, with the receipt of the first | `refused` |
  | Was never submitted, and the round credited one of the agent's earlier process | `finalized` or `unknown` | `refused` or `absent` |
  | Was trained in advance, and its receipt came after the round's end | `unknown`, just before the agent resolved it | The resolved outcome |

- **Fix.** Each offer has its own state: the hash of its accepted update, the round that took it, and whether the agent masked it.
  Commands and the Python package needed no change: a command always gets `unknown`, and the package passes on the socket's answer.
- **Cost.** One pass of `maphash` over each update, and the state of the last 1,024 offers.
- **Limit.** The hash is in memory only, since a stored one would allow tests of guesses of the update. After a restart, an update for a task that nobody has fetched again counts as a retry.
- **Tests.** `agent.TestTaskThatIsOfferedAgainHasTheOutcomeOfItsNewUpdate`, `agent.TestUpdateOfAWithdrawnTaskDoesNotGetAnEarlierRoundsRecord` and `agent.TestSecondUpdateOfATaskDoesNotGetTheReceiptOfTheFirst` failed before.
  `agent.TestUnsubmittedUpdateDoesNotGetTheOutcomeOfAnEarlierProcess` covers the third row. No test covers the last.
