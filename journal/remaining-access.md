# Access and acceptances that outlast a decision

A model went through the documented cases in which a key, a session or a policy outlasts its end. Two are fixed in part: [an isolated validator's keys](bug-isolated-validator-kept-its-share-key.md) and [the sign-on session](bug-sign-on-outlasted-the-group.md). None of the attempts below was kept.

| Case | Attempt or argument |
|---|---|
| A validator that missed its departure, and reaches no honest former peer, keeps the shares of its last round | It receives exactly what an honest validator receives in a partition. A rule that deletes after a time T therefore makes all honest validators delete in a partition longer than T, and a credited round is never summed. [One such rule](bug-departed-newcomer-needs-every-peer.md) was built and failed that way. A machine that stays off runs no rule at all |
| A halt has no time limit, and refuses revocations and new share keys | Ordering revocations in a halt was built. The ledger accepted one, but the workstation was still enrolled a minute later: changes apply in the next snapshot, and a halt's purpose is that there is none. No time limit T is safe either. Until T, an abandoned halt looks like one whose upgrade takes longer, so the limit [voids that upgrade's snapshot](ordered-halt.md) too. A halted ledger makes no model and takes no share, so a key gains nothing that it could not read before. `end-halt` lets a quorum revoke |
| A standby survives the replacement of its validator's key | Revoking it with `replace-key` took one line, and the tests of standbys passed. But the usual reason for a replacement is a lost validator, whose standby then carries the hospital's credit, and the ledger cannot tell a loss from a theft. A thief's workstations would stay too |
| An ended study stays readable for 10 s at a light gateway | Asking the validators for each request was built. No answer was then current when it arrived, and three tests of package `light`, such as `TestMemberServesAnEndedStudyAfterARestart`, got no response. No rule reaches 0 s: until a departure's message arrives, the gateway has the same inputs as without it. The reader could have fetched the same immutable models before it left |
| A revoked key under a new name | Already refused: `refuseFormerKeys` compares keys, whatever their names |
| A workstation without any knowledge of its hospital's key trusts its first opening | [No rule can prevent that](bug-upgrade-accepted-exact-for-all.md#what-no-rule-can-do). `workstation join` gives it the key |
