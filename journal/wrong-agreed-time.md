# A wrong agreed time

## Problem

The agreed time was the maximum of its previous value and the median of q notices. Two of four clocks that were a year
ahead for one round, or a wrong date in the founding draft, fixed it in the future. The submit phase then waited for the
next multiple of the period after that time, so no round ended, and no proposal could apply.

## Options

| Option | Result |
|---|---|
| A lower order statistic of the notices | For 4 validators the median is already the (f+1)-th smallest |
| Limit each step forward | After a real outage of a week, rounds would carry old times for long |
| Only limit the wait to one period | Rounds resume, but a year of credit has one date, and every new proposal expires at once |
| Limit the wait, and let the time move back | Chosen |

The time moves back only by more than 5 minutes, so that correct clocks never do it and statements become final. Ages
that depend on it (of a share key, a paused round and the trusted state) are absolute values.
A query's wait for joins instead ends once the time is before its start, which is a [known issue](../docs/known-issues.md).

## Statements

A step back shows that either the earlier rounds or the new one is misdated. A running maximum would keep all later credit in
the future. A minimum over later rounds would move the whole log into 1970 after one reset of f+1 clocks. The auditor's
own clock would make a statement depend on the day on which it is computed.

The log itself tells the cases apart. Rounds dated by clocks that ran ahead follow a gap in which they fit. If they do,
the statement moves them there, at the cost of a second pass. Otherwise the new round counts at its predecessor's time.
The first version let a quorum move the whole log back, one round at a time, so a round now moves at most once.

A statement is [final only once no round of it can move](bug-final-statement-changes.md). Open proposals still expire at
the wrong time. With real processes and two of four clocks a year ahead for one round, the next round had the true time,
and the month's statement had all 8 rounds.
