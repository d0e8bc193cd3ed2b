# A zero that all sites sent was not zero

Found by a model's trial of many kinds of model and of the clients on 472dff7.

- **How it showed.** A lasso selected 89 features although all sites sent the same 5. An unchanged −0 became +0.
- **Cause.** The rounded mean of the differences can stop just short of zero, and −0 + 0 is +0.
- **Fix.** A workstation that sends 0 rounds beyond it, so the sum crosses zero and stops there ([measured-error.md](measured-error.md)). A difference of 0 is subtracted, which keeps the sign. A variance may be 0.
- **Cost.** Above 36 workstations, the range in which a crossing value stops at zero is up to twice as wide.
- **Test.** `model.TestZerosOfAllSitesAndUnchangedNegativeZerosAreExact`, which failed before.
