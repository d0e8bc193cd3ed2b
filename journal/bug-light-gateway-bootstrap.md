# A light gateway without data needed f+1 current addresses

- **Found by** a model's trial that moved three or four of four validators and wiped a member's gateway.
- **Symptom.** The gateway stayed in round 0 beside a connected validator, also with `bootstrap_peer`.
- **Cause.** It took addresses only from a round that it had entered, which needs f+1 validators.
- **Fix.** While it reaches no quorum, it reads a later certified opening from any one validator and dials its addresses. It does so
  only with a confirmed epoch, so that the keys of an ended one cannot misdirect it.
- **Test.** `agent.TestWipedLightGatewayNeedsOneCurrentAddress`.
