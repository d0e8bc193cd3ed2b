# The search for f+1 refusals delayed the checks of missed rounds

- **Found by** a model's trial of [the rule of f+1 refusals](bug-validator-denies-a-replaced-keys-credit.md) on real processes.
- **Symptom.** After a restart, an agent whose key is not in the genesis file left its missed rounds `unknown`. Behind a firewall that drops packets, 3 to 4 rounds had no record after 90 s,
  and a member's agent needed up to 45 s. Before that rule, all had one within 15 s. No credit was lost.
- **Cause.** The client forgot its certified name at each start, so it searched for other gateways before it accepted a proof. The agent waits 100 times as long as a check took.
- **Fix.** The agent gives its latest stored receipt to `Client.RestoreCredit`, which verifies it under the validators of its epoch and the client's own key.
- **Cost.** One more method in the Go library. A key without a stored receipt still searches, so behind such a firewall it checks one missed round in about 6 minutes until its first credit.
- **Tests.** `agent.TestRestartedAgentWithANewKeyChecksMissedRoundsWithoutASearch`, `workstation.TestRestoredCreditAvoidsTheSearchForRefusals`
  and `TestOnlyGatewayCannotDenyAReplacedKeysCreditAfterARestoredCredit`.
