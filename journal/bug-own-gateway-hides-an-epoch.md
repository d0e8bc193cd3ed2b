# A workstation believed its own gateway's epoch

**Found by** a model's comparison of the documents.

- **How it showed.** A validator or standby that had a quorum of an ended epoch's keys could show its own workstations a forged round, and unmask their updates.
- **Cause.** A workstation asked all validators for later epochs only before it used another hospital, and each answer of its own gateway postponed that.
- **Fix.** It uses no response unless it has asked all validators within the last hour, or the ledger is younger than that. It repeats the poll in the
  background after half an hour. Its gateway no longer chooses between two certified chains of epochs; a recent genesis file does.
- **Regression.** A model's trial on an old ledger found that a later member's workstation took 16 to over 60 s to start behind a firewall. The request that
  finds its gateway timed out during the poll, and now allows for it.
- **Tests.** `workstation/own_gateway_epoch_test.go`, with scripted validators. The attack was not run on real processes.
- **Cost.** Two TLS handshakes an hour with each validator. After a start or a long suspension, the first response waits 3 s if a validator is silent or a
  firewall drops packets. A faulty quorum of an ended epoch can stop a workstation that has missed that end, until it gets a recent genesis file.

**No fix is possible** for a workstation that reaches only its gateway. It gets the same bytes as in a consortium whose epoch has not ended, where it must
earn credit. `TestOwnGatewayCannotMisleadAFirewalledWorkstation` is the expected failure.
