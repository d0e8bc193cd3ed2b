# A restored agent without its gateway and trainer called a credited round `absent`

- **Found by** a model's trial of clients.
- **Symptom.** The round in which it was restored stayed `absent`, although the log credited it.
- **Cause.** It [checked](bug-restored-workstation-reports-absent.md) that round only if its own hospital had stated that the roster was sealed.
- **Fix.** It checks any `absent` first round after a start or a gap, unless training is paused.
- **Test.** `TestRestoredAgentWithoutGatewayOrTrainerFindsTheCurrentCredit`.
- **Cost.** One more check after a start without a trainer. That round is `unknown` until then.
