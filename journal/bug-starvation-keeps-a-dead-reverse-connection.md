# A CPU spike kept a dead reverse connection for 27 s

- **Found by** a model's trial of the core, which saturated a member's gateway for 3 s and then cut its link for 28 s.
- **Symptom.** The gateway was ready 27 s after its link returned, instead of 2 s, and its workstation lost a round that opened in between.
- **Cause.** A read of a reverse connection that began during starvation, at either end, had a timeout of 60 s instead of 5 s. Nothing shortened it later, and only the gateway can dial again.
- **Fix.** After the normal 5 s, such a read ends once the starvation has ended, or once the outgoing connection to that validator has been replaced.
- **Cost.** One goroutine for each idle read during starvation, and one more handshake if a starved validator is silent for 5 s and has lost the other direction too.
- **Test.** `transport.TestStarvationDoesNotKeepADeadReverseConnection` failed before, with starvation that ends and with starvation that lasts.
