# Two things that validators cannot check

## A variance in a masked update

One workstation with 1/2400 of the weight subtracted 1 from a variance of 0, and the model's output became NaN. Truncation
protected variances only from honest rounding. The simulator's model is one flat tensor, so it had no variance to break.

| Option | Verdict |
|---|---|
| Refuse the aggregate, as for an overflow until now | Any workstation could block every round without blame |
| Floor at 0 | One round could turn a small variance into 0, and multiply that channel by 1/√ε |
| **Floor at half the old value and at the dtype's smallest positive value; saturate overflows** | Applying never fails |

The floor delays an honest fall by at most log₂ of its ratio in rounds. The scan example first seemed to pay for that: 95.8%
after 4 rounds, against 99.8% before. The same updates without any floor also gave 95.8%, so the cause lay elsewhere; its
smallest variance is 0.056. A second run had 99.6% after 5 rounds.

The floor makes a wrong guess harmful: a bias that is taken for a variance stops learning. In a model with numbered names,
LayerNorm before a step counter has BatchNorm's shapes, so inference now also looks at the initial values.

## The digest of a masked update

A faulty gateway dispersed zeros while its workstation signed the digest of other bytes, and the entry gave that digest as
`update_digest`. Simulated workstations always hashed what they sent.

| Option | Verdict |
|---|---|
| Send each update to validators that hash it | 48 GB a round would leave the hospitals |
| Refuse the credit | Validators cannot tell this case from an honest one. Zeros under their true digest would be credited anyway |
| Drop the field | Offline checks of the signature need it, and an honest workstation's statement is useful |
| **Call it `declared_update_digest`** | Signatures are unchanged, and readers accept both names |
