# The default noise on each kind of model

Each of six trials broke a rule that infers a tensor's kind from its values, so a model compared each later candidate on all of these kinds. NumPy and PyTorch trainers drove the
real encoder with 4 workstations and no network. Each figure is the mean of 5 seeds.

*Plain* is the accuracy of plain averaging in rounds 11 to 16, in %. *Before* and *now* are the differences from it in points, around the fixes for [steps](bug-noise-missed-steps.md),
[exemptions](bug-noise-exemptions-leaked.md), [units](bug-floor-used-another-unit.md) and [correlations](bug-noise-ignored-correlations.md).
*Errors* are those of the best threshold on two successive models, in % of the secret findings or codes. 0 is a full leak, and 100 is no better than a guess.

## The first patient of a class

Tables have 5 classes and 256 findings, and the patient has 64.

| Model | Plain | Before | Now | Errors before | Errors now |
|---|---|---|---|---|---|
| Counts | 87.1 | +2.0 | +2.1 | 51 | 60 |
| Summed counts | 87.1 | +1.8 | +1.8 | 97 | 98 |
| Counts with small priors | 87.3 | +1.9 | +1.9 | 49 | 58 |
| Priors up to 2 by finding | 90.9 | −0.5 | −0.6 | 12 | 59 |
| The same by class | 89.9 | −0.3 | −0.7 | 14 | 73 |
| The same by cell | 89.9 | −0.6 | −0.6 | 18 | 55 |
| Frequencies | 87.0 | +2.4 | +2.3 | 1 | 47 |
| The same with 12 findings | 87.0 | +2.4 | +2.4 | 0 | 38 |
| The same with 2 | 87.0 | +1.9 | +2.0 | 0 | 20 |
| The same, transposed | 87.0 | +2.0 | +2.0 | 0 | 48 |
| The same in three dimensions | 87.0 | +2.4 | +2.4 | 0 | 48 |
| The same, flattened | 87.0 | +2.0 | +2.0 | 1 | 47 |
| Rates | 87.0 | +2.3 | +2.2 | 0 | 46 |
| Laplace smoothing | 91.2 | −0.7 | −0.7 | 18 | 58 |
| The same with 40 classes of 5 patients | 37.2 | −3.4 | −4.9 | 13 | 75 |
| Smoothing by 0.1 | 89.5 | −0.5 | −0.2 | 2 | 48 |
| Bernoulli probabilities | 91.2 | −0.7 | −0.8 | 7 | 50 |
| Log probabilities | 91.1 | −1.2 | −1.3 | 16 | 58 |
| Centroids of centered indicators | 92.0 | −0.2 | −0.3 | 12 | 54 |

If the other sites keep the global values of a class that they lack, as with these centroids, the row converges to the patient's. Models five rounds apart then give under 10% errors
(`TestModelsFiveRoundsApartDoNotShowTheOnlyPatientOfAClass`, expected to fail). The patient's steps add up, and the noise of the rounds does not.
Two attempts failed, where the test has 3 errors of 32 and needs 8. Repeating each workstation's random draws in every round gave 6 after five rounds and 3 after twenty. Twice the noise gave 4 and 0.
The plain average itself converges to the patient, so any encoding that converges to it shows the patient.

## Eight rare findings or codes of one site

| Model | Plain | Before | Now | Errors before | Errors now |
|---|---|---|---|---|---|
| Counts | 68.9 | +0.8 | +1.0 | 62 | 85 |
| Priors by finding | 71.7 | −0.3 | −1.1 | 0 | 98 |
| Priors by cell | 69.6 | −0.6 | −0.6 | 0 | 0 |
| Laplace smoothing | 72.4 | −0.7 | −1.4 | 10 | 98 |
| Log probabilities | 72.1 | −1.5 | −1.6 | 38 | 72 |
| Centroids | 74.6 | −0.3 | −0.2 | 18 | 100 |
| Sparse logistic regression | 92.2 | −0.1 | −0.1 | 98 | 98 |
| With weight decay | 91.9 | −0.1 | −0.1 | 100 | 100 |
| With centered indicators | 92.2 | −0.2 | −0.2 | 100 | 100 |
| Those beside 1 raw feature | 94.1 | −2.7 | −2.7 | 100 | 100 |
| Those beside 6 | 93.9 | −3.3 | −3.3 | 100 | 100 |
| 20 positive raw coefficients | 94.6 | −4.9 | −4.5 | 5 | 95 |
| A raw feature that one site lacks | 94.0 | −9.0 | −9.0 | 100 | 100 |
| Embedding, padding at index 0 | 95.7 | −0.0 | −0.0 | 68 | 100 |
| The same at index 3 | 95.7 | −0.1 | −1.4 | 80 | 100 |

[Adaptive optimizers](bug-noise-missed-adaptive-decay.md) and [linear models on raw features](bug-noise-ruins-raw-regressions.md) have their own figures.

## Accuracy only

| Model | Plain | Before | Now |
|---|---|---|---|
| BatchNorm on raw laboratory values | 97.4 | −0.8 | −0.8 |
| Gaussian naive Bayes, offsets of 0.5 | 87.3 | −2.6 | −1.2 |
| The same on raw values | 87.0 | −1.6 | −0.5 |
| The same with 5 classes | 67.0 | −5.7 | −2.9 |
| Class means near 0.3 and 1.3 | 85.9 | −2.3 | −0.9 |
| Linear discriminant | 87.3 | −25.6 | −0.3 |
| The same with offsets of 0.4 | 87.3 | −31.9 | −2.6 |
| The same on raw values, from zeros | 87.5 | −24.2 | −6.1 |
| Quadratic discriminant | 85.4 | −27.2 | −1.5 |
| Normal equations | 87.6 | −24.3 | −0.6 |
| Coefficients beside their Hessian | 85.1 | −1.3 | −1.3 |
| Transition counts (100 less the total variation) | 72.4 | −0.3 | −1.8 |
| Deaths and patients at risk (survival after a year) | 53.9 | −41.8 | +1.3 |

## Further kinds on real processes

Each figure is one run with 4 workstations, of which one has 8 rare codes in every round. Scores are means of rounds 12 to 16, in %. Errors are those of the model of round 16 alone, so they show what adds up over the rounds.

| Model | Plain | 275925f | Now | Errors of 275925f | Errors now |
|---|---|---|---|---|---|
| Low-rank adapter (LoRA) | 94.7 | 94.8 | 94.6 | 0 | 25 |
| GRU on visits | 92.4 | 91.9 | 92.0 | 25 | 25 |
| Autoencoder (precision of 5 codes; errors in its decoder) | 70.3 | 70.4 | 70.9 | 0 | 0 |
| Hidden Markov model | 91.5 | 91.4 | 91.3 | 0 | 0 |
| Principal components (share of the best variance) | 98.6 | 98.3 | 98.3 | 100 | 100 |

These runs precede the fix for [topic models](bug-floor-vanished-in-topic-models.md), which have their own figures.
