# Four slow uploads cost a colleague its credit at a remote gateway

- **Found by** a model's reading of the upload timeouts, and reproduced in virtual time.
- **Symptom.** Four workstations sent five bytes a second to another hospital's gateway. A fifth waited behind them, and was refused as `late`.
- **Cause.** A remote hospital has four uploads at a time, and only complete silence freed one. The least average rate applies to the whole
  upload, which gives 20 MB about 10 minutes.
- **Fix.** An upload whose recent rate would miss the deadline goes on, but no longer counts toward the four.
- **Not faults.** The deadline already freed the memory of such an upload, and its connection lasts no longer than an idle one may. At the own
  gateway, slow uploads never blocked others: `TestOwnUploadsStartInBoundedNumbersAndSlowOnesBlockNoOther`.
- **Limit.** Four uploads that would end just before the deadline still hold the queue, because they look like a saturated shared link.
- **Test.** `TestUploadsThatCannotFinishBlockNoOtherRemoteUpload`.
