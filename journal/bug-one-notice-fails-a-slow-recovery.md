# One wiped validator fails a round on very slow links

- **Found by** a model's trial of slow links, on real processes.
- **Symptom.** With one of 4 validators wiped after the receipts, 4,000,000 parameters and 8 kB/s on each connection, the round failed 767 s
  after its close. Without the wipe it published once the links were fast again. Its credits stood.
- **Cause.** After the recovery timeout, one validator's failure notice makes all others join.
- **Open.** If acknowledged data is lost, only one honest validator may have evidence of that, so a single notice must suffice for such a round to end.
  To the others, a lost shard and one that is still in transit look the same. Requiring f+1 notices would thus stall the ledger for good.
  Clearing the evidence after a repair does not help, because the repair is as slow as the sums, and a liar can send the same notice.
  A timeout that is extended while honest bytes arrive was not tried; it needs a bound on what liars can trickle.
- **Test.** `deadline.TestSlowLinksAndOneFailureNoticeDoNotFailARound`, expected to fail.
