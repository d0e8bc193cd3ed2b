# What silence can hide

## Problem

A hospital that answered last could put an oversized update into its edge to a workstation that never answers. Statements then
counted its credit as verified, and only the silent workstation's hospital had a strike. The simulator had this tactic, but
checked only verdicts. It never computed a statement, and it excused any exclusion of a hospital that had lost an update. The
promise check has no false edges.

## What no rule can do

Only the two ends can compute an edge. So these worlds give the same ledger: the silent workstation sent the update, or any
one of its neighbors did. Every other hospital has such a neighbor, unless it dropped out, and accomplices can pass an excess on
through false edges on which both ends agree.

| Option | Outcome, on paper |
|---|---|
| Open the edges, or let neighbors vouch | Exposes or frames the silent workstation |
| Name the suspects in the verdict | The list is all other hospitals. A list of workstations would mislead, because colleagues can carry each other's excess |
| Keep the neighbors off rosters | One silent attacker removes 59 honest workstations |
| Let strikes of skipped rounds expire or lapse after a backoff | Spares honest hospitals, and gives up the bound of 4f |
| One strike for each missing workstation | A workstation is good for two skipped rounds, so the bound becomes 6f |
| Unverified credit only for hospitals with an edge to the silent workstation | Unsound, because of the accomplices, and nearly the same set |
| **No verified credit until every hospital is cleared or guilty** | Chosen. It follows from the existing entries |

With that rule one lost disk leaves all credit of its round unverified, and a payer could no longer tell who had answered. So
statements also list the unconfirmed part.

## One lost workstation

It is on at most two rosters of skipped rounds, because the third waits for the first one's verdicts. With a pending sample it
could still have three strikes, which kept its hospital off. Strikes for one workstation, in rounds that it joined before its first
deadline, no longer do. The first design compared keys instead of rounds; a hospital could have restored an old key before each
deadline, and had all its silences counted as one.

In `TestOneLostWorkstationAddsTwoSkippedRounds`, f = 1 and 6 of 10 rounds are skipped. With a new lost workstation whenever the
attacker needs one, all 6 of 6 still are. The runs of 1,000 rounds with 7 hospitals skip 8 and 5, against a bound of 8.

## Rounds without a verdict

f hospitals cannot fail a round: that takes the expired recovery timers of q−f honest validators, and the simulator treats
any failed round as a violation.

They can exceed the budget without a verdict, since the proof admits up to twice theirs. With a third of the weight, they reach
two thirds of the budget, and need the honest updates to add the rest in their direction. The 19 largest hospitals of `two-giants`
have 66%, and need nobody. The model gains nothing from that, because the aggregate is scaled. But each such round gave
permanent strikes for honest lost disks, so those now expire. A silent source gains no more from that than it had just below the
trigger, where the applied norm is the same and strikes already expired.
