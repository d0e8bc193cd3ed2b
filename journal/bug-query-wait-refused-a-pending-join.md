# `query result --wait` told a hospital that had just joined that it had not

**Found by** a model's trial of the steps in the manual of queries, while another study's round ran.

**Cause.** A consent is on the ledger at once, but validators admit a reader only from the next round on. The command took the first `not_joined` as final.

**Fix.** After that refusal, each command that reads models asks the overview whether the hospital has joined. With `--wait` it then tries again until `--timeout`, and otherwise it names the round at whose end the join takes effect.
A hospital that has not joined is still refused at once. A workstation's or auditor's key cannot see a pending join, so with `--wait` it waits for any.

**Tests.** `cli.TestQueryResultWaitsForAPendingJoin` and `TestModelCommandsNameAPendingJoin` failed first.
