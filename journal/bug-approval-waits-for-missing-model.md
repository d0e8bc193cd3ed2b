# `governance approve` waited in silence for a model that no validator had

- **Found by** a model's trial of the operator's tools.
- **Symptom.** With the proposer's validator stopped, `governance approve` and `show --save-model` printed nothing until `--timeout`, 30 minutes,
  and then blamed the own validator. Every action was as silent without a quorum.
- **Cause.** The validator kept the request until it had fetched the model, however long that took.
- **Fix.** It refuses once no byte of the model has arrived for 30 s and it has asked all peers again. A transfer that progresses has no
  limit. An operator's command also prints what it waits for once a request has taken 15 s.
- **Regression.** A trial of that fix showed a refusal while the proposer's link carried a round's data, which has priority. It now refuses only
  if each connected validator has denied having the model (`TestModelOfAConnectedProposerWithABusyLinkIsApproved`).
- **Tests.** `node.TestRequestForAModelThatNoPeerHoldsIsRefused`, `TestModelThatArrivesSlowlyIsApproved` and
  `fedledger.TestCommandReportsThatItsActionLacksAQuorum`.
- **Cost.** If the only holder is away for longer, the operator repeats the command.
