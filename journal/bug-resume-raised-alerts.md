# A pause and a resume raised alerts on a healthy ledger

**Found by** a model's trial with Prometheus and the supplied rules.

**Symptom.** With a period above 15 minutes, `FedledgerRoundsAborting` fired after `resume`. A metric that was declared during a pause made `FedledgerModelNotEvaluated` pending.

**Cause.** The metrics of the last round described the idle round that applied the change. The second rule had no condition on a pause.

**Fix.** Those metrics skip idle rounds, which also covers `FedledgerLowParticipation`. The rule excludes a pause.

**Test.** `dashboard.TestMetricsOfTheLastRoundSkipIdleRounds` and a series in `alerts_test.yml` failed before.
