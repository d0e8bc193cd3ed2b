# Access and acceptances that outlast a decision

A model went through the documented cases in which a key, a session or a policy outlasts its end. Two are fixed in part: [an isolated validator's keys](bug-isolated-validator-kept-its-share-key.md) and [the sign-on session](bug-sign-on-outlasted-the-group.md). None of the attempts below was kept.

| Case | Attempt or argument |
|---|---|
| A validator that missed its departure, and reaches no honest former peer, keeps the shares of its last round | It receives exactly what an honest validator receives in a partition. A rule that deletes after a time T therefore makes all honest validators delete in a partition longer than T, and a credited round is never summed. [One such rule](bug-departed-newcomer-needs-every-peer.md) was built and failed that way. A machine that stays off runs no rule at all |
| A halt has no time limit, and refuses revocations and new share keys | Its purpose is one final snapshot, which any change would void, and [an expiry races with the upgrade](ordered-halt.md). A halted ledger makes no model and takes no share, so a key gains nothing that it could not read before. `end-halt` lets a quorum revoke |
| A standby survives the replacement of its validator's key | Revoking it with `replace-key` took one line, and the tests of standbys passed. But the usual reason for a replacement is a lost validator, whose standby then carries the hospital's credit, and the ledger cannot tell a loss from a theft. A thief's workstations would stay too |
| An ended study stays readable for 10 s at a light gateway | The reader could have fetched the same immutable models a moment before it left |
| A revoked key under a new name | Already refused: `refuseFormerKeys` compares keys, whatever their names |
| `noise_ratio=0` before protocol 5 became `exact` for all hospitals | Those workstations had already trained without noise, and the state of protocol 4 keeps no record of a hospital's objection. The upgrade's result is part of existing logs. `hospital accept-privacy` narrows it |
| A workstation without any knowledge of its hospital's key trusts its first opening | [Votes no longer exploit that](bug-replaced-key-widens-a-consent.md). A quorum that certifies false openings can show it a whole consistent history, and it has nothing to compare with. `workstation join` gives it the key |
