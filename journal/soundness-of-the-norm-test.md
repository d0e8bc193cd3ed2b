# The norm test's soundness for every vector

With the [larger batch budget](units-and-digits.md), the probability that an oversized update passes had been computed only for vectors with one large element.
This entry bounds it for any vector. A model derived it, and no person has reviewed it.

## The bound

The sketch is s = S₂·y with y = S₁·x, and passes if its mean square is at most B², where B is 12 budgets and at most p/8. Let g be exp(−λs²) made periodic in p. Its Fourier coefficients aₙ are non-negative.

1. For a row ε of a sketch matrix, E g(⟨ε, y⟩) = Σ aₙ ∏ cos²(π·n·yᵢ/p).
2. Hölder's inequality with the weights yᵢ²/‖y‖² bounds that by the largest Σ aₙ cos(π·n·e/p)^(2‖y‖²/e²) over element sizes e up to p/2. Only the norm of y remains.
3. The 128 rows are independent, so Chernoff's inequality bounds the probability that the second stage passes, given ‖y‖.
4. The same bounds the probability that ‖y‖ is small, given ‖x‖. The rows of the erasure code share S₁; Hölder's inequality over them reduces that to one row of the whole norm and a period of at least p.
5. The total is the sum, over bins of ‖y‖, of the products of those two.

| Limit B | A norm of 6 budgets | Of 12 |
|---|---|---|
| p/8, the largest | 2⁻⁶⁶·³ | 2⁻⁷⁴·⁵ |
| p/12 | 2⁻⁶⁶·⁷ | 2⁻⁹⁸·⁶ |
| p/32 | 2⁻⁶⁶·⁸ | 2⁻¹⁰⁷·⁵ |

The maxima are taken on a grid of 400 element sizes, and a larger period gave a smaller bound in these samples; neither is proved. The bound is weaker than the 2⁻⁷⁴·⁸ of one element, because it lets each stage have its worst vector.
It holds for one challenge, so each further attempt of a gateway adds as much.

`layerproof.TestVectorOfAnyShapeAtSixBudgetsFailsTheNormTest` computes it from the product's constants, on a coarser grid. With twice `MaxBudget`, the bound exceeds 1 and the test fails.
