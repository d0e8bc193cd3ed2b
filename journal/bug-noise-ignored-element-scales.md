# The default noise ruined tensors with elements of unequal scale

Found by a model's trial of the Python package.

**How it showed.** A network with BatchNorm on 8 raw laboratory values reached 71% with 4 workstations, and plain averaging 99%.

**Cause.** Half of an element's noise followed its value, times the relative change of the whole tensor. The platelets' mean differs by 10%
between sites, so the mean of pH got noise of several percent of 7.4. Noise was also even within a row, which ruined tables with unequal columns.

**Fix.** The only scale that suits every tensor is the element's own difference, so that is the first term. Alone it would show which
elements of a layer's row have changed much, so a second term spreads a row's differences. Values and the columns' scales can now only
lower that term, and a table in unequal units has none. No rule uses a name. [Zeros get a floor](bug-noise-left-zeros-exact.md).

PyTorch and NumPy trainers drove the real encoder without a network, with 4 workstations. Each figure is the mean accuracy of rounds 13 to 24
on three seeds, in %. The sites' laboratory values differ by 0.25 standard deviations.

| Model | Plain | Before | Now |
|---|---|---|---|
| BatchNorm on raw values | 98.8 | 71.1 | 97.4 |
| The same with numbered tensors | 98.8 | 67.2 | 97.5 |
| The same in one flat vector | 98.8 | 77.2 | 97.8 |
| Numbered, with 100 sparse indicators | 94.9 | 69.8 | 94.6 |
| Numbered, with 4 features that are always 0 | 99.1 | 67.5 | 97.9 |
| Numbered, with one feature that is always 0 and one always 1 | 99.0 | 70.6 | 97.2 |
| Gaussian naive Bayes on raw values | 95.2 | 51.3 | 93.8 |
| The same with means and variances in one tensor | 95.2 | 46.7 | 94.3 |
| Softmax regression with a random scale from 10⁻³ to 10³ for each weight | 96.4 | 13.8 | 96.6 |
| Newton's method on raw values and indicators | 97.3 | 97.2 | 97.3 |
| CNN on digits | 98.5 | 98.5 | 98.6 |
| Sparse regression with weight decay | 93.3 | 93.2 | 93.4 |
| Embedding of 5,000 codes with AdamW | 97.9 | 97.9 | 97.8 |
| Multinomial naive Bayes on summed counts | 94.9 | 94.6 | 94.5 |
| The same on local counts | 95.1 | 94.8 | 93.6 |

**Failed attempts.** Spreading a row whose global values are zero left the regression with random scales at 12%, if it started from zeros.
With a full second term, Gaussian naive Bayes lost 2 to 4 points. The floor on the mean of a constant feature cost up to 8 points, because its
vanished variance amplifies it. That floor is now limited by the variance, if the next tensor can hold it.

**Tests.** `model.TestNoiseFollowsTheScaleOfEachElement` has seven layouts of unequal scales, of which six failed before.
`TestNoiseOfAMatrixFollowsEachRowAndCoversItsSmallDifferences` replaces a test that required even noise within a row and none on a row of zeros.

**What remains.** The noise must be about half of an update to hide it, and the update of a statistic is the site's distance from the mean,
which never shrinks. Few and very different sites therefore lose more. Gaussian naive Bayes with rare indicators depends on variances near 0,
and differs from plain averaging by −4.8 to 4.6 points on 16 seeds, 0.7 better on average.
