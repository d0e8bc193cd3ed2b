# Partly open: a first start did not know the hospital's standby

- **Found by** a model's trial of the core. Behind a firewall, an invited workstation first started while its validator was down, and never dialed the standby.
- **Cause.** Only an opening names a standby, and the agent had seen none.
- **Fix.** If the hospital has a standby, its invitation carries the trust of the current opening, and `workstation join` stores that as the first `trust.json`.
- **Cost.** A workstation that starts after its ledger has returned to a backup from before the invitation reports the rollback, as its running colleagues do.
- **Still open.** `workstation init` uses no network, and `genesis export` has no certified opening. An unsigned standby in that file would be outside the fingerprint that hospitals compare.
- **Tests.** `agent.TestInvitedWorkstationKnowsTheStandbyAtItsFirstStart`. Without the invitation's trust the same steps fail, which `TestListedWorkstationKnowsTheStandbyAtItsFirstStart` expects.
