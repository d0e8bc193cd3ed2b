# A running minimum that started at the largest F32 value became 2·10²² instead of 70

Found by a model's trial of many kinds of model on 472dff7, against a float64 mean.

- **How it showed.** Two rounds without a flag gave 2·10²² and 2·10⁶.
- **Cause.** Updates are differences in float64, and 70 − 3.4·10³⁸ has no trace of 70. No number of digits restores it.
- **Fix.** Where a value is below 2⁻³⁰ of a global one above 2²⁰, the workstation adds the digits of the value and those of the sentinel, the latter from rational numbers.
  Validators add the sum to the global value in rational numbers too. Such a value requests the digits that it needs, whatever its sign.
- **Tried first.** Only flagging it. A mean that crosses zero then stops at 0, where a minimum stays for good. Sending values in place of differences would have changed the unchanged cells.
- **Cost.** Arithmetic of big numbers for those elements. The same fall from a global value below 2²⁰ is only flagged, so that zeros of a lasso stay on the fast path.
- **Test.** `model.TestValueThatFollowsASentinelIsExact`, which failed before.
