# The dashboard, the alerts and the statement misled operators

**Found by** a model's trials as an operator, with a browser and real processes.

## A stall was blamed on an uninvolved hospital

With 3 of 7 validators stopped for 35 s during the uploads, the page said "Waited 41.3 s for hospital-1: dropouts". Each wait was
a difference of wall times, so the stall went to whoever uploaded last or had a dropout. It is now the step `quorum`, with the silent
validators, and every other step subtracts it. On real processes it reads 36.5 s after SIGSTOP and 37.3 s after SIGKILL.

| Attempt | What was left |
|---|---|
| Subtract the time from the last echo of a quorum until the next block | "Slow uploads" of 4.0 s when the three could send but not receive, because a peer repeats for 5 s that it hears this one |
| Backdate that case by the contact timeout | "Slow uploads" of 0.75 s for a healthy hospital on real processes, whose retry timer fired last |
| Also subtract 5 s after each outage | 0.87 s in the status of a restarted validator, which had seen no outage |
| Take a restart or a snapshot for an outage | Nothing in these trials. A real delay within those 5 s goes unreported |

Buffered heartbeats hide a suspension, so a gap between two updates counts too. A validator that was suspended or hears nobody names
only itself, instead of all its healthy peers. Validators with hung disks send heartbeats: a view that lasts over 10 s with pending payloads
counts as an outage without names. If no payload is pending then, the wait still goes to a hospital's uploads.

## The badge stayed green

Its conditions had been added one by one, and lacked the counterparts of nine alerts, among them skipped rounds and verdicts. They are now
one list. The alert's 144 rounds would keep the badge red for a day after a quorum has dealt with a verdict, so a verdict shows while its
hospital is suspended, and a skipped round for six rounds.

## A member's page

| Fault | Cause and fix |
|---|---|
| TypeError before the first contact | A workstation had no state, and the page had no label for that |
| "No published round yet" after a restart | It took an empty list for an empty ledger, as after a gap in a validator's log. It now says from which round it knows results |
| "Ledger stalled" after its removal | Refused dials counted as silence. The refusals of f+1 validators now mean "Not a member", which unlike a last message also works after downtime |
| Contributions instead of samples | The participation records, which f+1 validators confirm, now carry the outcome and the hospital's samples |

Hiding a plot that a light gateway cannot fill froze the tab in a test: a width of 0 made the loop over its labels endless.

The page's period was two times, rounded to minutes, and a statement's end is excluded. Exact times would not suffice either, because a correction of
clocks moves rounds. Statements therefore take `--rounds`. `--excel` adds only the byte order mark; no Excel was run.

"Credit at risk" appeared within 20 s at a validator and a member behind `tc tbf` at 4 Mbit/s, which they measured as 4.1 to 4.6.

## Alerts

`process_start_time_seconds` is the boot time plus an offset, so it moved with each step of the clock. The process now reads it once, which
also repairs installed copies of the rule. Three rules took minutes for a series of rounds. Subqueries over `fedledger_round` cannot tell idle rounds
from aborted ones, so the process exports the length of each series.

## Proxy logins

`net/http` retries an unparsable `HTTPS_PROXY` with `http://` in front, which gave the host `http`, and otherwise uses no proxy. Refusing such values
would have been enough, but everything before the last `@` can only be the login. A part that is valid in a URL is decoded as before, and any other is literal.
Only a literal `%` before two hexadecimal digits, in an otherwise valid part, remains ambiguous.
