# An isolated validator kept its workstations out of a study

- **Found by** a model's trial of the core under load. A validator lost its peers between its hospital's `study join` and the end of that round. Its workstations earned credit in `default` through the standby, and none in the study.
- **Cause.** A client believes its own gateway that the hospital has not joined. The validator answered from its last round, at once, so no heartbeat started a failover.
- **Fix.** The answer about a study states whether the gateway is ready. If it is not, its refusal counts as a failed attempt, and the client asks the next gateway. An ended study stays ended, so that answer still counts.
- **Not chosen.** Refusing the list while not ready would keep a joined workstation behind a firewall from its study, although a gateway on a slow link still earns it credit.
- **Cost.** Behind a firewall, `study-state` shows no refusal while the only gateway is not ready.
- **Test.** `agent.TestIsolatedValidatorDoesNotRefuseAStudy` failed before.
