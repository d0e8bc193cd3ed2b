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

## A workstation that reaches only its gateway

No fix is possible while such a workstation must earn credit. `TestOwnGatewayCannotMisleadAFirewalledWorkstation` is the expected failure.

Take a workstation whose latest epoch is e, and two executions. In A, e is current and everyone is honest. In B, e has ended, and the gateway holds the keys of
a quorum of e. The workstation's inputs are its files, its clock and the gateway's bytes. That quorum can certify any entry, including enrollments of keys
that the gateway generates, which in A belong to honest new workstations. So the gateway of B can run all other parties of A, and the inputs are equal.
In A the workstation must send an update that those parties together can unmask. It therefore sends the same update in B.

| Design considered | Why it fails |
|---|---|
| Signed times or nonces, or an expiry of epochs | The former quorum signs them, and renews its epoch |
| The gateway relays a poll of the validators | The workstation can wait for only q answers, and the gateway signs q |
| Require more than q answers | A workstation stops while f validators are down, and all keys of an ended epoch may be faulty |
| Require a direct answer from another hospital | A workstation behind a firewall never earns credit |
| Forward-secure signatures | They rely on erasure, and a faulty validator keeps its key. So does a backup, which must be able to sign after a restore |

Only an input from outside the gateway separates A from B: a route to an honest validator, or a recent genesis file. The client uses both.
