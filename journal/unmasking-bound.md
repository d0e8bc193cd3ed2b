# Why unmasking cannot do less

## Problem

At 600 hospitals, unmasking takes 11.8 s of the close with 91% of all cores busy, and has no tail ([the table](where-the-time-goes.md)). Nothing was changed; this entry records why. All figures below are calculated.

| Factor | Value | What fixes it |
|---|---|---|
| Self masks | 22,800 | One for each credited workstation |
| Pair masks | About 111,000 | 1,200 dropouts, each with 82 neighbors in other hospitals and up to 16 in its own, of which 95% are credited |
| Bytes of a mask | 20 MB | The field. `update_bits=15` needs fewer than 23,169 workstations |
| Each validator's share | (f+1)/n = 1/3 | Below |
| Key stream of a validator | 890 GB | The product |
| Measured rate | 10.4 GB/s a thread | 8 AES rounds for each block. Two 256-bit units at 3.2 GHz give the two threads of a core 12.8 GB/s each |

## Fewer than f+1 unmaskers

Suppose that validators accept a coordinate that at most f have expanded. In some run those f are the faulty ones, and add 1 to it. The masks are pseudorandom, so without expanding that coordinate nobody can tell
the two results apart, and the norm test passes both. So each coordinate needs f+1 expansions, or a proof that is cheaper than expanding it.

| Cheaper check | Why it is not sound, or not cheap |
|---|---|
| Random committees, or secret samples of the stripes | A failure rate of 2⁻⁴⁰ needs 17 of 60, which saves 15%. One wrong coordinate escapes any sample of coordinates |
| The workstations' fingerprints | They are of masked updates, and their challenges are public before the unmasking. A liar picks an error that they do not see |
| A fresh challenge after the unmasker has committed | The true fingerprint needs all masks, or a second secure aggregation among 24,000 workstations, with dropouts of its own |
| A homomorphic hash of each update | A workstation with a false hash lets a validator choose between two sums, and honest validators on the two paths would vote differently |
| A succinct proof of AES | Proving costs far more than 20 expansions |
| Members expand too | Any number of them may be faulty |

## Earlier

Dropouts are known only at the close, and an earlier verdict would cost them the right to a credit. That leaves the self masks, 17% of the terms.

Their shares could leave as each batch is finalized. Without any honest mask key, an honest update stays hidden by its pair masks, and the roster has passed the connectivity test. The coalition would then learn a sum
only if every honest workstation on the roster is credited, and only their total. But a round that later aborts, as for its norm limits, would have revealed that total, which the promise of an abort excludes.
That is a weaker guarantee for 2 s, and in this scenario the cores are not free before the close either.

## Fewer terms

| Option | Gain | Price |
|---|---|---|
| A ring sorted by size | 17% | A hospital [chooses its position](bug-chosen-ring-position.md) |
| 52 adjacent hospitals instead of 60 | 11% | With 19 of them dark, a workstation needs 24 of 33 neighbors. At 10% dropouts that fails for about one in 1,000, and aborts the round |
| Masks of the form A·s + e, with a public sparse A, a short s and a sparse e | About 10 times, also for workstations | Their sum needs A once, and e is removed exactly, so unlike lattice masks they cost no bits. But privacy would rest on learning parity with noise over this field, at parameters that nobody has reviewed for it |

The last is the only large gain, and needs a cryptographer's review before any code. Until then the time falls only with the cores: 16 threads would take about 6 s.
