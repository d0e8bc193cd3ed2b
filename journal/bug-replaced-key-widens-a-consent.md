# A key that a quorum had installed could join a study

**Found by** a model's trial of governance.

**Symptom.** A hospital that was added after the founding declined an `exact` study. A quorum replaced its key and joined, and its workstation contributed, although
`hospital_key` named the old key. For any hospital, such a key could also undo a departure, or add an excluded workstation again.

**Cause.** Without a key in the genesis file, each study's client pinned that of its first opening, and an unjoined study shows none. Any key could
renew the terms that the workstation had once seen joined, and a workstation cannot read a study that its hospital has left.

**Fix.** `hospital_key`, if set, is the only trusted key. Otherwise that is the pinned one, unless the ledger states that it has replaced another.
The ledger also counts the consents that end a departure or add a workstation. Any other key may only renew a consent with the same terms and count.

**Failed attempt.** Pinning the key at the first opening of any study passed the unit test, but not the trial's case without `hospital_key`: the client of a study that
does not exist yet gets no opening at all. It would also have left out a workstation that first starts after the replacement.

**Follow-up.** A model's trial of the fix enrolled an excluded workstation's key under an included name, and a revoked one again, and then renewed. Such enrollments now count too
(`round.TestEnrollmentThatBringsBackAKeyWidensEachConsent`). The study `default` has no consent for single workstations, so there only stopping a revoked agent keeps it out.

**Cost.** After a replacement or a member's promotion, each workstation needs `hospital_key` for a new study or a wider consent, as those of founders did. `workstation join` sets it.
The history is unsigned, so it holds against a quorum's votes, and not against one that certifies false openings. That quorum could also replay the hospital's own earlier consent.

**Tests.** `submission.TestReplacedKeyWidensNoConsentOfALaterHospital`, `round.TestLedgerCountsEachWideningOfAConsent`.
