# A study's backoff ended too late or too early

**Found by** a model's trial of gateways, and by a model's review.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| All workstations of a study had returned, one through another hospital's validator, and the backoff went on | A gateway reported only its own waiting workstations | A validator's heartbeat also names the hospitals and studies of the remote ones | `node.TestWorkstationsThatHaveFailedOverEndTheBackoff` |
| A participant that signed its unchanged consent again ended each backoff | Any change of the task's digest ended it, and that covers the signatures | From protocol 6 on, a change of only the sequences and signatures of consents and acceptances ends none | `round.TestRepeatedConsentDoesNotEndABackoff` |

A backoff ends with t+2 waiting hospitals. A validator's word about others counts for each hospital without a gateway in service, and for one more in all. So one liar cannot name the rest.
Counting each silent hospital as waiting was not chosen, because hospitals that are off for the night would then end backoffs.

**Cost.** 1 byte in a heartbeat without such workstations, and two more encodings of a task at each change of it.
`round.TestAbsentStudyBacksOffUpToAnHour` used a repeated consent as its join, and now changes the chosen workstations.
