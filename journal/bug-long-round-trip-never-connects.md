# A member with a round trip above 2 s never connected

- **Found by** a model's trial through a proxy with a round trip of 2.2 s.
- **Symptom.** Each dial ended with "nothing received for 2s", and the member earned in none of 4 rounds.
- **Cause.** The timeouts of a dial and of an acknowledgement were constants.
- **Fix.** After a silent dial, a probe with a timeout of 10 s measures the round trip. Each handshake measures it again, and from 1 s on it is
  added to both timeouts. Through the same proxy the member then earned, on its first four connections.
- **Rejected.** Doubling the timeout after each silent dial would delay the recovery from every partition.
- **Cost.** One more dial in 10 s to a silent peer.
- **Test.** `transport.TestMemberWithALongRoundTripKeepsItsConnections`.
