# A restarted validator cut the grace period short

**Found by** a sweep of the simulator: `fedledger-simulate --stalls --validators 10 --seed 2000031`.

- **How it showed.** Six validators restarted every 2 to 4 s, and three were faulty. A round closed 2.7 s into its grace period of 10 s,
  and a punctual workstation of the remaining hospital was refused as `late`.
- **Cause.** A validator that restarted during the grace period signed its notice as soon as it had heard a quorum. A busy gateway whose first
  heartbeat had yet to arrive counted as idle. 275925f has the same rule, although this seed passes there.
- **Fix.** For the first 1.5 s of its timer, a validator waits for each gateway that it has never heard and that has a missing workstation.
  This covers check-ins too.
- **Test.** `TestRestartedValidatorWaitsForTheFirstHeartbeatOfABusyGateway`, which needs no faulty validator.
- **Cost.** While a gateway is down, a restarted validator signs up to 1.5 s later, within the grace period. A gateway that takes longer to
  reconnect counts as down.
