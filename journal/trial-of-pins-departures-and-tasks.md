# A model's trial of pins, departures and failing tasks

The model had written none of this code. It ran 4 or 5 validators as processes on three cores of a loaded machine. Firewalls were
nftables rules in a network namespace, and the withholding gateways were builds that drop `Prefixes` while a file exists.

## Found

- **A task that failed in each round was mostly invisible if rounds were over 15 minutes apart.** A failure of the spool expired after
  15 minutes, and the alert needs 20. The spool serves large models, whose rounds are the longest. A failure that recurs within 25 hours now lasts for twice
  its interval, so two unrelated failures on one day also alert. Clearing it at the next success was rejected: when the limit on open files
  refuses some uploads, others succeed in the same round. `host.TestFailureInEachOfRareRunsLastsBetweenThem` failed before.
- **A missed departure was listed as beyond the fault limit.** It needs only a partition, so it is now under "Not promised".
  The other four rows need a former quorum's keys or a quorum's loss of data, and each has an expected failure. The loss of data beside faulty validators
  has none of its own.
- **Gaps in tests.** None gave a true proof of departure to a lagging validator that stays, checked the second prefix of a light gateway,
  or required the spool to report its failure. The code was right in each case.

## Passed

| Trial | Result |
|---|---|
| The own validator or member's gateway withholds proofs, open network | The agent gets them elsewhere in each round, and reports nothing |
| All gateways withhold them for 23 rounds, with two agents behind firewalls and one restart | Each round is credited. The status and the metric report round 11, and are clear 3 rounds after the proofs return. `trust.json` grows from 2.8 to 13.9 KB, by 175 bytes a round after the first 16, and returns to 2.8 KB |
| Behind a firewall: a replaced key, a renamed key, and a colleague that was stopped meanwhile | The log has no credit for any round that they report as `late` or `absent` |
| A new key behind a firewall whose trainer fails | Its three missed rounds stay `unknown` until its first credit, and were resolved 75 s later |
| A replaced validator starts two epochs later, with one peer running | It deletes its share key in 0.1 s |
| An unreadable `FORMAT`, no free descriptor, a read-only directory without `last-release.json` | Each shows in `validator status`, `doctor` and the metrics. The first and last clear after the repair |
| A build whose spool takes every update and has no descriptor | `validator status` shows the task, and the workstation is still credited |
| 11 receipts and the log of the previous release, across an epoch; litewitness 0.6.1 with this release | All verify |

## Costs

- A consistency proof in a log of 132,000 entries has 19 hashes and takes 19 µs from records in memory, or 2.6 ms from a sealed segment (best of 30).
  At 2,400 workstations a segment is sealed every 27 rounds. The additional proof then costs a validator with 40 workstations at most 0.1 s of one core, by calculation.
- While no gateway supplies the proofs, an agent waits a quarter of `check_in_timeout`, at most 3 s, before each check-in. Rounds took 1.17 s instead of 0.49 s, with a timeout of 3 s.

## Wrong guesses

- A faulty peer can answer each dial with 8 MB of a false departure proof, but those reads are charged to its downlink limit.
- A light gateway forwards `KnownSizes` untruncated, but the decoder admits only 16 items in such a request.
- A script that requires the deletion of each share key during a pause failed once. A key that is announced in the last round before the pause has decrypted nothing,
  and stays by design. With a lifetime of 1 ms, which announces a key in each round, the script fails in the same way.

## Not tried

A rewrite with real agents, and a member with many workstations, whose distinct pins are distinct queries.
`doctor` at a departed validator suggests getting the hospital added, and does not name the departure.
