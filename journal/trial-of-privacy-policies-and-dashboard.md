# A model's trial of the privacy policies and the dashboard

A model that had not written them ran 4 or 5 validators, a member and real agents, and read the code for counterexamples.

## A quorum accepted for a hospital by votes alone

West was founded under `exact` and then accepted only a cohort. While its agent was off, the others voted for `exact`, voted `replace-key` for west, and accepted
with the new key. The agent's pin was still the genesis file's `exact`, so it trained and was credited. By reading, the same held for a reinstalled agent, and for one that
was upgraded after such votes on a ledger that had added noise. `remove-hospital` and `add-hospital` erased an acceptance too.

| Option | Result |
|---|---|
| Refuse every acceptance of an unknown key | A promoted member's agents would stop once it approves even a stronger policy, and a later hospital has no known key |
| Trust only the genesis file's key | Covers no later hospital, and breaks hospitals whose key was replaced before the upgrade |
| The ledger keeps the policy that each ended key had accepted | Chosen. A ledger that was always `exact` stores nothing |

The opening has that policy, and only the key in `hospital_key` can accept more. An invitation sets that key. `privacy_takeover.sh` has the case.
A lying quorum can still omit the record, which the pin then covers.

## Smaller faults

- **No alert fired for a hospital that had not accepted.** The ledger expects nothing of its workstations, so all its counters of lost credit stayed 0, and an
  undecided policy counted as a pause. `FedledgerPrivacyPolicy` now fires.
- **An approval could accept a policy unnoticed.** The ledger took `privacy=exact` among a rollback's optimizer settings, and now refuses that. A proposal such as
  `privacy=exact retained_rounds=32` under `exact` printed no warning at a hospital that had refused `exact`. It now does.

## What held

- **Refusal:** after a restart of all processes, a validator's restore from before the acceptance, a member's new key, and removal and readmission with a reinstalled agent.
- **Founding and joining:** without a policy, with an empty cohort, by invitation, and by promotion.
- **Upgrade from 1aee754:** with the default noise and with `noise_ratio=0`.
- **Cohort:** the attack on the weight cap had cosines of 0.01 to 0.06 after a new model, new settings, a suspension, and a vote for `exact` and back. A skipped first round
  freezes the weights. A revocation and a guilty verdict abort rounds. With two mask layers, three kills of two validators cost no round.
- **Dashboard:** a stall of 15 s during check-in, with a dropout, and with a restart was each time a wait for the quorum, with both silent validators. A replaced member and a validator
  that was removed while offline said "Not a member". The page's credit equalled `audit statement --rounds`, and `--excel` added only the byte order mark.
- **Proxy:** Squid 5.7 accepted four logins with `\`, `@`, `#`, `/`, `?`, `%`, `:`, a space and an accent, and no log held a password.

## Limits that remain

By reading: a quorum's return to backups from before a cohort's first release sets its weights again. The cohort does not fix who reports a metric.
`noise_ratio=0` before the upgrade becomes `exact` also for a hospital that did not approve it. The auditor checks neither acceptances nor the cohort.
