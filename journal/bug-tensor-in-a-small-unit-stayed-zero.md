# A tensor of values near 10⁻²⁵ stayed zero

Found by a model's trial of the clients on 472dff7.

- **How it showed.** Six rounds were paid and applied, and the model was still all zeros.
- **Cause.** No level was below 2⁻⁴⁰.
- **Fix.** Levels span 2⁻⁴⁰⁰ to 2⁴⁰⁰, and the first round is repeated ([measured-error.md](measured-error.md)). A step whose square underflows flags the round. The relative error is now 6·10⁻⁶.
- **Cost.** A level outside the former range takes two bytes, so the stored ones are unchanged.
- **Test.** `agent.TestRoundWithTooCoarseUnitsIsRepeatedAndRight/small_unit`, which failed before.
