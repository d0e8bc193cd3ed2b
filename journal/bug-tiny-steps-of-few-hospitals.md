# Tensors whose steps vary by many decades got flags and repetitions

Found by a model's trial of the measured error on five further kinds of model, which saw no silent miss of a bound.

- **How it showed.** A BF16 MobileNetV3 had 2 flagged and 2 repeated rounds among 14. A mixture of experts had flags in 4 of 7, and packed in 6 of 7, with an expert's error up to 12 times its updates' norm.
- **Cause.** In the recorded unpacked rounds, the flagged tensor had nearly always been changed by one hospital, often in 1 to 30 elements, and 2¹² to 2¹⁹ below its level. Or it had no level yet.
  Reports follow the upload, and one hospital cannot have a round repeated, so digits on request come too late.
- **Fix.** Such tensors get their digits in advance, by two signs.
  - A workstation that changes at most 16 elements of a tensor requests 18 bits, through the existing rule of f+1.
  - The ledger marks the tensors that f+1 hospitals leave unchanged, as soon as a step of any of them is 16 times below its level (`round/intermittent_tensors.go`). A mark gives 2 digits, and stays.
    Site heads with steady steps and plain frozen layers give no such sign, and cost nothing.
- **Tests.** `accuracy.TestTinyStepOfOneHospitalIsResolved` and `TestRareExpertsCauseNoFlagAndNoRepetition` failed before.

## Measurements

Each run is 14 rounds of four sites, trained in PyTorch by plain averaging and replayed through the encoder and the ledger's rule, once unpacked and once packed. Twelve runs shaped the rule. Twelve others, with other seeds, rates and dtypes, were first tried afterwards.

| Rule | Replays with a flag or repetition after the first applied round |
|---|---|
| Before | 18 of the first 24 |
| 1 digit for a mark | 6 of those 24, each with one repetition |
| **2 digits** | 0 of those, and 0 of the other 24 |

| Model | Upload before, over the parameters: unpacked, packed | After |
|---|---|---|
| Transformer whose tensors all move | 1.0, 0.51 | The same |
| 16-bit transformer whose embedding hardly moves | 1.0, 0.51 | 1.2 to 1.6 in both |
| 16-bit ShuffleNet | 1.03, 1.07 | 1.03 to 1.10 |
| 16-bit MobileNetV3 | 1.01, 0.54 | 1.3 to 2.1 in both |
| 12 experts and 4 heads | 1.0 to 1.15, 0.51 to 0.66 | 2.2 to 3.6 in both |

With real agents, the three trials above have no flag and one repetition, in the first round. The packed expert's error is 5·10⁻⁶ of the updates' norm. The benchmark's model has one tensor, and gets neither kind of digits.

## f faulty hospitals

- The rule for levels and the conditions of a repetition are unchanged. A mark needs an honest hospital that has left the tensor unchanged.
- They can supply the sign. That marks at most 2²⁰ elements or 1/64 of the parameters. Below 34 million parameters, or beside many reported digits, it can end the packing, which at most doubles the rest of an upload.
- Marked tensors get only the length and the part of the scale that the reported digits leave, so they cannot make another tensor inexact (`model.TestIntermittentTensorCostsReportedDigitsNoBit`). All digits still share a quarter of the scale.
- A mark follows from the levels, and discloses nothing more. The request for 18 bits tells the gateway that few elements have changed.

## What no rule can do

**A first tiny step without any sign.** Let one hospital's step be 2⁻ᵏ of all that was reported, for any k. The encoding was fixed before that step, and has finitely many values of a given length, so some k has none within the bound.
Only a second upload helps, and a faulty hospital could ask for it in the same words. Such a round is flagged, and its reports mark the tensor. The same holds beyond the bound on marks, and where a large roster leaves the digits no room.

**A large step of at most f hospitals.** Compare two runs. In one, an honest hospital trains a head by far more than any other tensor moves. In the other, the head is frozen, and that hospital is faulty and sends the same messages.
The validators see the same, so a rule that applies the first step lets f hospitals overwrite a frozen tensor. Only a vote can separate the runs. The step is clipped, and the log says so.
With a voted `norm_limit`, real agents applied such a head within 0.11% (`accuracy.TestHeadOfOneHospitalIsResolvedOrNeedsAVotedLimit`). An expert that one hospital uses far more than the others is the same case, and was clipped in some rounds of 5 of the 8 runs with experts.
