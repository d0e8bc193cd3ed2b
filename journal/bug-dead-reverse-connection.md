# A dead reverse connection blocked a validator's answers

- **Found by** a model's reading of the transport, and reproduced in virtual time.
- **Symptom.** A partition silenced the connection for answers while a model waited between two chunks. After the partition, the light
  gateway got no further answer from that validator. Only TCP's own timeout would have ended that.
- **Cause.** Only the gateway can dial that connection, and it waited for the next chunk without a timeout. The sender may wait any time
  for its uplink or a grant, so a timeout alone would have ended honest transfers.
- **Fix.** On a reverse connection the sender writes a heartbeat each second while a message waits, and the receiver gives up after 5 s of silence.
- **Tests.** `TestReverseConnectionThatDiesBetweenChunksIsReplaced` failed first. `TestAnswerThatWaitsForTheUplinkKeepsItsReverseConnection` covers the honest wait.
- **Cost.** Protocol 4 allows a heartbeat frame between chunks.
