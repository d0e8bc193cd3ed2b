# Pings from a split replaced an honest leader 24 s after it

**Found by** a model's reading of the logs of fault runs with 60 and 20 validators.

**Symptom.** 24 s after a split of 30 s, validators suspected the leader for a "slow link" and replaced it. Their view timeouts were up to 42 s.
With 20 validators, 49 pongs arrived 23 to 28 s after the split, with round trips of up to 38 s.

**Cause.** The kernel keeps retransmitting the bytes of a connection that the transport has replaced, and the peer still reads them. The pongs for those pings overwrote newer measurements.

**Fix.** A validator ignores a pong if its sender has already answered a later ping. It is not shown that this bug caused the [delay of 40 s](protocol-4-runs.md).

**Cost.** None.

**Tests.** `TestOvertakenPongsChangeNeitherTheTimeoutNorTheLeader` failed before. `TestPongFromBeforeARestartHidesNoLaterPong` covers the clock's new origin after a restart.
