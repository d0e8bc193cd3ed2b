# Tensors whose steps vary by many decades get flags and repetitions

Found by a model's trial of the measured error on five further kinds of model, which saw no silent miss of a bound. It is open.

- **How it shows.** A BF16 MobileNetV3 had 2 flagged and 2 repeated rounds among 14. A mixture of experts had flags in 4 of 7, and packed in 6 of 7, with an expert's error up to 12 times its updates' norm, for 3.1 without a flag before.
- **Cause.** When few elements of a 16-bit tensor move, or an expert is rarely routed, its norm varies by many powers of two between rounds, and often at most f hospitals change it.
  Those cannot cause a repetition or get digits, and such an expert shares the level of the largest tensor that one hospital trains.
- **Options.** None was built. Giving the expert its own last report would clip its next larger step, also without a repetition.
  The likeliest fix grants digits at the request of a single hospital, up to a fixed length, and leaves such tensors unpacked.
- **Test.** `accuracy.TestTinyStepOfOneHospitalIsResolved` expects the failure.
