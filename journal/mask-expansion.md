# Mask expansion

## Problem

A validator expands 9,000 masks of 20 MB in a round (180 GB) and a workstation 60. The design estimated 28 GB/s a core,
or 6.4 of a validator's 9 core-seconds, so this loop sets the floor of a round.

## Method

One AMD Zen 5 virtual CPU, Go 1.26.8, on a shared machine. The same binary varied by a factor of two between runs,
probably with the load on the sibling hardware thread. My first comparisons ran one variant after another and were
useless: the same loop gave 31 GB/s and then 23. The first table comes from 200 interleaved samples of each variant.

## Roofline

Two 512-bit AES rounds issue per cycle. A loop of ten rounds and a store ran at 38 GB/s, which implies 3.0 GHz. So the
limit is 38 GB/s for AES-128, 27 GB/s for AES-256 (computed) and 47 GB/s for eight rounds (measured). The additions
compete with AES for its two pipes, so each of them costs time although two other pipes are free.

## Options

Median GB/s, 512-bit, on 64 KiB:

| Step | GB/s | Own gain |
|---|---|---|
| Ten rounds; 31-bit words: and, max, add, subtract, min; 8 states | 30.1 | |
| Cache the first two rounds | 33.8 | 12% |
| 32-bit words with an end-around carry: max, add, compare, masked add | **36.0** | 6.5% |
| The last with 4 states, and with 2 | 34.1, 33.0 | −5%, −8% |
| The last on 16, 32 and 256 KiB | 33.7, 35.1, 36.7 | −6%, −2.5%, +2% |
| Lazy reduction: a wrapping sum and a sum of the high halves | 32.0 | −11% |
| Lazy reduction with the high part summed as float32, meant for the two free pipes | 32.1 | −11% |

- **AES-128.** The seeds come from ristretto255, which offers 128-bit security itself. The usual objection is a key
  search against many targets; a secret 96-bit nonce from the same seed removes it.
- **Cached rounds.** Within 256 blocks only one counter byte changes, so the state after two rounds is a table entry
  XOR a constant of the page (`kernel_simd.go` has the argument). The output is still standard AES-CTR.
- **32-bit words.** The design rejects the 31-bit word 2³¹−1. Rejecting the two largest 32-bit words is exactly uniform
  too, has the same rate (2⁻³¹) and saves the `and`.
- **Lazy reduction** was my first guess and lost: it doubles the loads and stores.
- **Rejections.** The kernel keeps only a running maximum. If that is a rejected word, the portable kernel repeats the
  group (at most 128 seeds on 64 KiB). That happens to one full group in 1,024, at 8 times the cost: 0.8%, computed.
  The replacement comes from another stream at the same index, so the mask stays seekable.
- **Chunks** are 64 KiB. 256 KiB would gain 2% but leaves one chunk for a model of 50,000 parameters.
- **Signs.** Terms are grouped by sign and a group's sum is added or subtracted once, so one kernel serves both. Clearing,
  reducing and applying the sums take 9% of a workstation's time (two groups of 30).

## The generated code

Go 1.26 allocates only Z0 to Z14, although the instructions accept 32 registers. With the round keys in registers, four
states already spill a key. Loading each key once for eight states leaves no vector spill. Unrolling the round loop
through a helper gave no difference above the noise (best 37.2 against 42.7 GB/s on one size, 43.2 against 40.9 on
another), so the shorter loop stays.

## Result

`go test ./internal/secagg/prg -bench .`, GB/s as best / median / worst of 16 or 24 alternating runs:

| Kernel | 60 masks of 20 MB | 9,000 masks of 64 KiB |
|---|---|---|
| 512-bit VAES | 40.9 / 39.0 / 21.4 | 42.7 / 30.9 / 26.1 |
| 256-bit VAES | 20.6 / 19.6 / 18.2 | 20.7 / 15.3 / 14.2 |
| Portable | 5.3 / 5.1 / 4.4 | 5.4 / 5.0 / 4.0 |

The best runs exceed the first table, where all rows ran at a lower speed. Like for like, the chosen loop reaches 79%
of eight bare AES rounds (36.0 against 45.8). The portable kernel spends half of its time in `crypto/aes`; chunks that
fit the L1 cache did not speed it up (best 5.4).

`AddToParallel` with 9,000 masks of 20 MB took 0.67 to 0.70 s on 8 threads and 0.25 to 0.26 s on 32. A first run of
0.39 s on 8 threads exceeds the AES limit of 8 cores, so I discarded it. With 50,000 elements it took 10 to 12 ms and
6 to 8 ms, key schedules included.

## Checks

Tests force a rejection by decrypting the required block, which gives the nonce and index that produce it. A search of
about 2³⁰ keys found one that is rejected twice. Five planted errors in rejection handling were each caught. The tests
also pass under QEMU 7.2 as arm64, Nehalem and Haswell.

Under `qemu-x86_64 -cpu max` (7.2) the 256-bit kernel fails its tests. The emulator is wrong: in a three-line program
the upper lane of its 256-bit `VAESENC` differs from the 128-bit instruction, and on hardware they agree. That kernel
has therefore run only on Zen 5; its disassembly has no EVEX instruction.

## Zen 3

Two threads of a Zen 3 core share its instruction decoder, and a third of the 256-bit kernel's instructions were address
arithmetic, padding and the round loop. Go folds a constant offset into a vector load only if the base is a plain
pointer, so the loops now advance slices of vector arrays, and the rounds are written out. An inlined helper for one
round made the compiler load all keys first and spill them. GB/s of one thread among 32, range of three runs:

| 256-bit variant | First machine | Second machine |
|---|---|---|
| Before | 7.8-8.5 | |
| Rounds written out | 9.4-12.1 | |
| **And constant offsets** | | **10.2-11.0** |
| Four states instead of eight | 9.1-10.2 | |
| Lazy reduction, high halves as integers; as float32 | not run; 8.7-9.7 | 9.3-9.8; not run |
| Two seeds at once, lazy, as float32 | 10.0-11.5 | 10.3-10.6 |
| Two seeds at once, lazy, with one 16-bit average for both high halves | 10.6-11.5 | 10.4-11.3 |
| The same with four seeds | | 10.8-11.8 |
| Eight bare AES rounds | 13.0-16.0 | 14.0-14.6 |

The chosen kernel gains about a quarter and reaches 75% of bare AES. The lazy variants were timed without their final
reduction and never checked. The best would gain 6% but needs a second kernel for leftover seeds, so it was not built.
On one Zen 5 thread the change is within the noise.

## The portable kernel

Adding four key streams in one pass, two words to a 64-bit number, cut the additions from 0.9-1.1 times the time of
`crypto/aes` to 0.6-0.8, or about 15% of the whole. A first version of it lost a third on a single seed, which
fingerprints use, and it was dropped. `crypto/aes` alone takes about half of the kernel's time, which with a workstation's
other work already exceeds its budget of 0.15 core-seconds.
