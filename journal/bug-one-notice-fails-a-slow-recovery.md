# One wiped validator fails a round on very slow links

- **Found by** a model's trial of slow links, on real processes.
- **Symptom.** With one of 4 validators wiped after the receipts, 4,000,000 parameters and 8 kB/s on each connection, the round failed 767 s
  after its close. Without the wipe it published once the links were fast again. Its credits stood.
- **Cause.** After the recovery timeout, one validator's failure notice makes all others join.
- **Fix.** A validator without evidence of its own waits for three more timeouts if k+f validators have announced their shard sums and at most f have sent a notice.
- **Tests.** `deadline.TestSlowLinksAndOneFailureNoticeDoNotFailARound`, `TestAnnouncedSumsGetFourTimeouts` and `TestNoticesBeyondTheFaultLimitEndTheExtendedTimeout`.
  On real processes, the round failed 820 s after the links slowed without the fix. With it, the round published when they recovered after 900 s.
  In a run whose links stayed slow, it was still in recovery after 45 minutes. No connection through that run's proxy carried a whole sum, for a reason that was not found.
- **Cost.** Beyond the fault limit, validators that announce sums and withhold them can delay the failure of a round from 54 minutes to 3.6 hours. An approved pause still ends it after 54.

**Open.** One notice still fails a round whose repairs outlast one timeout, or whose sums outlast four (`TestOneFailureNoticeDoesNotFailARoundAfterFourTimeouts`, expected to fail).

No rule can remove that limit and still end a round that has lost data. Only one honest validator may have evidence of the loss, so a single notice must suffice in the end.
Until the bytes arrive, the others see the same messages whether that notice is true and f liars withhold their data, or it is false and f honest validators are slow.
Whatever time ends the first case thus ends the second. Clearing the evidence after a repair does not help, because the repair is as slow as the sums, and a liar can send the same notice.
