# A roster waited 10 minutes for a stopped validator after a sampled round

- **Found by** a model's review of mask layers, in virtual time. [An earlier entry](bug-open-limits-of-investigations.md) has the first attempts.
- **Symptom.** Two of 7 disks lost their shares in an investigated round, and a third validator stopped in the next. Its roster waited 10 minutes.
- **Cause.** One timeout served all triggers. It is long so that the source of a skipped round is named although an honest holder restarts.
- **Fix.** That reason does not apply to a round that was only sampled: it was applied within its budget. The subject now records this, and such an investigation
  ends once only validators that are not heard have been missing for 45 s. A failed investigation already makes the next published round an investigated one, which has the long timeout.
- **Test.** `investigator.TestStoppedHolderOfANeededShareDoesNotBlockTheRoster` was an expected failure. It now also requires that next investigation.
- **Cost.** If f liars release empty shares while an honest holder is down for 45 s to 10 minutes, a false commitment in a sampled round goes unnamed. The bound of 1 + 2f skipped rounds does not rest on samples.
  The snapshot has one more field, which protocol 5 leaves out.

## Why the wait stays after garbage

Take f liars that hide garbage and release empty shares, beside an honest holder that returns after a time t. Take also f wiped disks beside a faulty hospital that has sent garbage and stays down.
Until t, the running validators receive the same messages in both runs. A rule that seals the roster before t in the second run does so in the first, with the guilty hospital on it.
That hospital then voids another round without a verdict, which the bound of 1 + 2f excludes. So the wait for a stopped holder equals the longest restart that the bound covers, and 10 minutes is a choice between the two.
`TestStoppedHolderOfANeededShareDoesNotBlockTheRosterAfterGarbage` expects that failure.
