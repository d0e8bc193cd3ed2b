# A hospital's first batch can show one workstation's norms (open)

**Found by** a model's reading of [the reports in batches](repeated-rounds.md#reports-in-batches). The manual states it.

**Symptom.** Under adaptive limits, validators see each tensor's norm, within a factor of 2, of a workstation that uploads first and alone.

**Cause.** A batch states the weighted median of its hospital's reports so far, and weights are public. That median is one workstation's report whenever it has more than half of the reported weight, so waiting for a second report is not enough.

**Failed attempt.** The gateway withheld the median while one reporter had at least half of the reported weight, unless one has that share of the hospital's whole roster.
With 4 hospitals of 3 equal workstations, and one dropout at three of them, the ledger had no limit in any of 4 rounds. Without the rule it had the right one from the second.
`light.TestReportOfAMemberCountsForTheNormLimit` failed too. Limits that never settle cause clipped or inexact models, which is worse than this disclosure.

A report at the deadline, in a payload of its own, was not built. It would hide an early uploader whose colleagues follow, but not a hospital's only or heaviest survivor. A fixed `norm_limit` discloses nothing.
