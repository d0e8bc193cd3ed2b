# Showing a hospital the credit that it loses

## Problem

The dashboard failed three of eight operator tasks in a browser. Its badge restated `/readyz`, so it stayed green while
every round aborted or the own hospital earned nothing, and it counted dropouts without naming them. The simulator and the
promise check missed this because the ledger was right: neither reads the page. The browser test checked that panels
rendered their data, not that they answered a question.

## Who was missing

The log holds only a roster's digest, so it cannot tell a dropout from an absence.

| Option | Cost at 2,400 workstations (computed) | Decision |
|---|---|---|
| Log the names | A changed permanent format, and about 120 names a round for ever | No |
| Store the states locally | A new record to back up, scrub and prune | Not built. It would keep names across a restart |
| Keep them in memory | One byte per workstation and round: 346 kB for 144 rounds | Chosen. After a restart the page says what it does not know, and alerts return within 3 rounds |

The abort reason that names an isolated, healthy workstation is part of execution, and stays. The page explains it, and
lists the missing workstations for the same round. It gets the names of one round at a time: with test data for 60
hospitals and 28 rounds, `/api/state` has 46 kB and takes 3 ms once the log is cached.

## The agents' reasons

A field on the next check-in would never arrive from an agent whose trainer is gone, and could reach another hospital
after a failover. `ReportFailure` is therefore its own operation. It is sent once, in the background, to the own validator,
which keeps one report per workstation. Outcomes are a fixed set, because they become metric labels.

The reason of a failed trainer quotes its last line of stderr, which is often the path of a scan. The dashboard has no
login, so the agent withholds that text.

## Surprises

- Adding a paused instance to the rule tests showed that `FedledgerLowParticipation` fired during a pause: the hourly empty
  round credits 0 of 2,400.
- A hidden tab stopped polling but kept its green badge. It now marks itself outdated when it is hidden.

The alert rules were tested with `promtool` 2.42.
