# A departure voided an investigation

**Found by** a model's review of the investigator.

**Symptom.** After a round that removed or re-keyed a validator, the investigation failed and the source of garbage went unnamed.

**Cause.** The change applied before the investigation, and a validator outside the committee can release no share. If only k honest validators
held the shares, one was missing. Validators also gave up at the first q releases, among which faulty ones could precede an honest holder.

**Failed attempt.** A wait of f+3 seconds covered shares in transit, but not those of the departed validator.

**Fix.** From protocol 4 on, an investigated round defers such a proposal and all later ones. The next round aborts as soon as the investigation ends,
and applies them. If it had a roster, faulty hospitals could get it investigated too, and defer their own removal forever.
The simulator no longer excuses an investigation that fails after a departure.

**Tests.** `TestSourceIsNamedAlthoughANeededShareDeparts`, `TestDepartureDoesNotVoidAnInvestigationWhoseSharesAreInTransit` and
`TestFailedInvestigationDefersARemovalNoFurther`.

**Cost.** One aborted round without a roster, which counts as idle. The change waits for the investigation: up to 10 minutes if a needed holder is down.
