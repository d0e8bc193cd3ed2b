# A waiting study never learned of a new standby or address

- **Found by** a model's trial of gateways. A standby was enrolled while a study waited for its round, and the validator then failed. Behind a firewall, the agent earned credit in `default` through the standby, and none in the study.
- **Cause.** Only openings name the gateways. Each study has its own client, and one that is paused, waiting or not joined got no opening. At a start, the study's old list also replaced the later one of another study.
- **Fix.** A request that waits for a study, and the list of studies, state a digest of the client's gateways. A gateway with other ones in a later round says so, and the client verifies the public opening and asks again.
  The clients of one agent pass each change to each other, and a start keeps the gateways of the later opening.
- **Cost.** 50 bytes in each such request, and one opening for each waiting client at each change. A gateway that lies must supply a later certified opening each time.
- **Not chosen.** Following every opening costs each waiting study a download in each round of the others. Sharing between clients alone does not help an agent whose only study is paused.
- **Tests.** `agent.TestWaitingStudyFollowsANewStandbyOrAddress`, `TestStudyThatIsNotJoinedFollowsANewAddress` and `TestRestartedStudyTakesTheLaterAddressOfAnother` failed before.
