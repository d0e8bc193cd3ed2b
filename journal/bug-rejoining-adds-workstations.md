# Leaving and joining a study added the excluded workstations

**Found by** a model's trial of studies and queries.

**Symptom.** After `study join --workstations north-0`, `study leave` and `study join`, the agent of north-1 got the model and contributed.

**Cause.** The command takes its default from the stored consent, and a departure has no names. Two other paths lost the choice too: terms that remove
a hospital deleted its consent, and a key that a quorum had installed could leave a wider one as the default of the hospital's next key.

**Fix.** The ledger stores an unsigned history with each consent. A departure keeps the names, and a former participant keeps a consent that has some.
The command asks for `--workstations` or the new `--all-workstations` after a departure of protocol 5, and after a change of key if workstations were ever added.

A model's review of the fix noted that a lead's query still started with all workstations. It now starts with the choice in the lead's study (`round.TestQueryOfALeadOffersTheChoiceInItsStudy`).

**Rejected on paper.** A file in the hospital's directory is lost with a restore or a new key. Asking after each departure would break scripts that pause a hospital that way.

**Cost.** The names of a departure count toward the hospital's limit for consents, until it leaves the ended study.

**Tests.** `round.TestChoiceOfWorkstationsOutlastsEachAbsence`, `operator.TestJoinAddsNoWorkstationByDefault`.
