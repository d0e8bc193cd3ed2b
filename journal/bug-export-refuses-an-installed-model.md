# `model export --round` refused rounds that `model list` shows

**Found by** a model's trial of the operator's tools.

Once a ledger had a second study, the command refused the round of a first, proposed or restored model. Only its digest worked.

## Cause

The next round may be another study's, so the command accepted only the model in a round's result.

## Fix

It also accepts the listed model if a quorum has certified that the study's next round opened with it. It finds that round from the list's `EndRound`, and follows `previous_round` back.
Without such a round, the study's task certifies the model. That costs one request for each round of the study that had this model.

Trusting the list alone was rejected, because one faulty validator could then supply any file. Reading the decision from the log was rejected on paper, because its proposal may lie a month earlier.
For a model that was replaced at the end of another study's round, or before any round used it, the command asks all validators of the epoch, and takes the digest that f+1 list.
With `--validator`, or if fewer are reachable, that model still needs its digest.

## Test

`fedledger.TestGovernanceScripts/studies` exports a study's first model, its restored one, and one that no round has used, by their rounds.
