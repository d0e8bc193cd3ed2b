# Auditing and operating studies

## Problem

The auditor knew that some proposal had been applied, but not what it said. So any vote excused any new privacy terms, and
nothing checked a cohort, an acceptance or the noise's coverage. No record led from a model file to its rounds. The
commands and the dashboard assumed that round N+1 continues round N.

## The auditor follows the applied changes

It keeps the change of each open proposal, and applies it with the decision. Terms, budget, configuration and model in
later entries must then equal its own state.

| Option | Result |
|---|---|
| Run `governance.Executor` in the auditor | Rejected without building it. It needs manifests and actions that the log lacks, and would repeat the ledger's bugs |
| Apply the few fields that a rule needs | Chosen. It shares only `Settings.Update`, `Plan.Validate`, `CheckDelegated` and `ComputeCoverage` with the ledger |

- **Coverage** needed two numbers that were only in the roster's bytes. A map of counts in the roster entry could exceed
  65,535 bytes, so each contribution states its hospital's count, under differential privacy only.
- **A default cohort** is not in the log, only its digest. Recomputing it depends on the order of changes within one
  boundary. The auditor instead hashes the credited names of each release.
- **Acceptances' signatures** were first left to the workstations, so the auditor could not check them: one faulty hospital would have
  made an honest log `tampered`. A quorum could thus log a forged or replayed one. The ledger now verifies them like consents, and so does the auditor.
- **Caches of protocols 3 and 4** stay valid, but hold no settings. An upgraded ledger therefore counts as `exact` until
  its first vote for a policy, and `undecided` is not verified.
- **A rollback's target** must be an earlier model of the study, or a lead could install any model beside a lying quorum. That set would make
  the cache quadratic, so only a replay from the first entry has it, as in `verify` and `lineage`. The target's round and manifest are not compared.
- **A query's manifest** must be that of its definition. `audit query` and the dashboard computed an answer without that check, which `query result` had.

Two false verdicts were found after the forged-log tests passed, both because those tests' honest logs were written from
the same understanding as the rules. The simulator found that a lead's query inherits the study's configuration. Rereading
the upgrade found that the round which it interrupts can still apply `noise_ratio=0`.

## Lineage

Each applied round is a node whose parent is the study's current model. A rollback or a proposed model points at the node
with its digest, so a model that seeds another study keeps its history. A file is found by its hash or by that of its
canonical form. The digest that an export writes into its metadata is ignored, since anybody can write it.

With a training time, a round uses the configuration of its task, not the latest one. Reading the latter would have
attributed a learning rate to a round that never saw it.

## Commands

- A command without a digest may sign terms that changed after the operator read them. `study join` therefore needs
  `--digest` from the second version on.
- The first version of `study join` widened a hospital's named workstations to all when it joined new terms. A run on real
  processes showed it as a wait of 9.6 s for a workstation that was never meant to take part. It now keeps the names.
- `model export --round R` took the model from the opening of R+1, which may now be another study's. It falls back to the
  result of R, and refuses a model that no single entry certifies.
- `model history` follows `previous_round`, so its cost does not grow with other studies' rounds.
- On an idle ledger a consent waits for the idle timeout, which doubles up to `check_in_timeout`. The demo, whose timeout is
  30 minutes, waited 8 s for one round and did not finish in 40 s. It now votes last, which ends the round at once.

## Monitoring

Series of consecutive rounds are counted for each study. Otherwise one healthy study hides another that always aborts, and
a round without a workstation resets its count of lost rounds. Existing metrics keep their names and describe study 0.
A budget that lasts until the study's last round raises no warning, or each differential query would.
