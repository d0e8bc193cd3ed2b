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

## A recovery that advances

One notice still failed a round whose repairs outlasted one timeout, or whose sums outlasted four. We had argued that no rule could do better:
until the bytes arrive, the others see the same messages whether the notice is true and f liars withhold their data, or it is false and f honest validators are slow.
That holds only for links of unbounded slowness. A slow link delivers some bytes, and k of k+f announcers are honest.

- **Fix.** With at most f notices, a validator does not join while it has fewer than k sums of k+f that are still announced. That wait needs no bound.
  Nor does it join while any validator's heartbeat states that requested bytes have arrived or work has ended in the last minute. Liars can state that too, so it ends after four timeouts plus the transfers at 50 kbit/s.
  The statement reuses `IsBusy`, and only from the second minute of a recovery, so an ordinary round sends the same messages.
- **Tests.** `TestOneFailureNoticeDoesNotFailARoundAfterFourTimeouts` was an expected failure. `TestOneFailureNoticeDoesNotFailARoundDuringASlowRepair` failed after 12 minutes, and now publishes after 70.
  `TestFalseProgressDelaysTheFailureOfARoundForABoundedTime` covers the bound. All run in virtual time. The trial on real processes was not repeated.
- **Cost.** Beyond the fault limit, a liar that states progress delays the failure of a lost round. At full size that is 20 days in place of 3.6 hours, by calculation. An approved pause still ends it after 54 minutes, and crashed or wiped validators state no progress.
