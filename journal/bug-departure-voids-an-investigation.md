# A departure voided an investigation whose shares were in transit

**Found by** a model's review of the investigator.

**Symptom.** After a round that removed a validator, the investigation failed and the source of garbage went unnamed.

**Cause.** With a departure, validators gave up at the first q releases. Faulty validators could be among those, ahead of an honest holder.

**Fix.** They wait f+3 seconds more, which exceeds the time to order the shares of a connected quorum
(`TestDepartureDoesNotVoidAnInvestigationWhoseSharesAreInTransit`). That delays such a roster by up to 22 s with 60 validators.

**Open.** If exactly k honest validators hold the shares and one departs, the source still escapes once (`TestSourceIsNamedAlthoughANeededShareDeparts`, expected to fail).
A fix needs a payload through which a departed validator releases shares, and was not attempted. The bound on skipped rounds excludes removals.
