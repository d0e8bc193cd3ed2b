# An element of 10⁻³⁰ got 0.07% of its step

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** Cells that all sites raised by 1,000 became 0.65, without a flag.
- **Cause.** The workstation recomputed the global value from the difference, got 0, and so used another element limit than the validators.
- **Fix.** The element limits are deleted, and the workstation checks its integers with the validators' decoder ([measured-error.md](measured-error.md)).
- **Cost.** That check, see there.
- **Test.** `model.TestTinyValueGetsItsWholeStep`, which failed before.
