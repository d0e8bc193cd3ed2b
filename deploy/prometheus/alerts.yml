# Alert rules for a hospital's validator. The scrape job must be named fedledger; see docs/monitoring.md.
# A round can take any time, so a rule about a series of rounds counts them.
groups:
  - name: fedledger
    rules:
      - alert: FedledgerValidatorDown
        expr: up{job="fedledger"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The validator at {{ $labels.instance }} does not answer.
          fix: Read 'journalctl -u fedledger-validator', then run 'fedledger doctor'.

      # A crash loop resets the timers of the other rules. A fast one misses no scrape, so the start time counts too.
      - alert: FedledgerValidatorRestarting
        expr: >-
          resets(up{job="fedledger"}[30m]) >= 3
          or changes(process_start_time_seconds{job="fedledger"}[30m]) >= 3
        labels: {severity: critical}
        annotations:
          summary: The validator at {{ $labels.instance }} has stopped or restarted {{ $value }} times in 30 minutes.
          fix: Read 'journalctl -u fedledger-validator', whose last line before each start names the cause.

      - alert: FedledgerStandbyDown
        expr: fedledger_standby_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The hospital's standby gateway is down or behind, so it cannot take over from this validator.
          fix: On its machine, read 'journalctl -u fedledger-gateway', then run 'fedledger doctor'.

      - alert: FedledgerStandbyServing
        expr: fedledger_standby_serving == 1 and fedledger_consecutive_standby_rounds >= 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Workstations keep failing over to the standby gateway, although this validator runs.
          fix: Check that they reach the validator's address, and run 'fedledger doctor'.

      # The grades of the disk and the CPU are means over a whole round.
      - alert: FedledgerCreditAtRisk
        expr: fedledger_credit_at_risk == 1 and ignoring (resource) fedledger_paused == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.resource }} of this machine can cost its hospital credit.
          fix: Run 'fedledger doctor', which states the measurement, its limit and the remedy.

      # A single failure of a task that runs on demand expires after 15 minutes.
      - alert: FedledgerTaskFailing
        expr: fedledger_task_failing == 1
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: The background task {{ $labels.task }} keeps failing at {{ $labels.instance }}.
          fix: Run 'fedledger doctor', or 'fedledger workstation status' on a workstation, for the cause and the remedy.

      - alert: FedledgerHistoryConflict
        expr: fedledger_history_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: A quorum has certified a log that contradicts this validator's, so it has stopped voting.
          fix: Keep the data directory and conflict.json. Run 'fedledger doctor', and contact the other hospitals.

      - alert: FedledgerQuorumLost
        expr: fedledger_connected_validators < fedledger_quorum_validators
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Only {{ $value }} validators are connected, so nothing is finalized here.
          fix: Run 'fedledger doctor', which names each unreachable hospital.

      - alert: FedledgerQuorumAtRisk
        expr: >-
          fedledger_connected_validators >= fedledger_quorum_validators
          and fedledger_connected_validators - fedledger_quorum_validators
            < (fedledger_committee_validators - fedledger_quorum_validators) / 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: More than half of the validators that may fail are disconnected.
          fix: Contact the hospitals that the dashboard lists as disconnected.

      - alert: FedledgerValidatorNotReady
        expr: fedledger_ready == 0 and fedledger_connected_validators >= fedledger_quorum_validators
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The validator reaches a quorum but does not serve its workstations.
          fix: /readyz states the reason. Run 'fedledger doctor'.

      - alert: FedledgerProtocolMismatch
        expr: fedledger_peer_protocol_version != ignoring (hospital) group_left fedledger_protocol_version
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A peer has another protocol version, so the two validators refuse each other.
          fix: Upgrade the validator with the lower version as CHANGELOG.md describes.

      - alert: FedledgerValidatorLagging
        expr: fedledger_round + 1 < quantile without (hospital) (0.5, fedledger_peer_round)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The validator is two or more rounds behind most others.
          fix: Check the machine's CPU, disk and bandwidth with 'fedledger doctor' and the process metrics.

      - alert: FedledgerRoundStalled
        expr: fedledger_round_age_seconds > fedledger_round_schedule_seconds and fedledger_paused == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The round has been open for {{ $value | humanizeDuration }}, longer than all its deadlines.
          fix: Look at the phase on the dashboard. A round without any check-in waits until a workstation runs.

      - alert: FedledgerRoundsAborting
        expr: fedledger_consecutive_unpublished_rounds >= 2 and fedledger_paused == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Rounds keep aborting, so the model does not change.
          fix: The dashboard shows the abort reason and the hospitals without credit.

      - alert: FedledgerLowParticipation
        expr: >-
          fedledger_last_round_credited_workstations / fedledger_last_round_eligible_workstations < 0.8
          and fedledger_consecutive_low_participation_rounds >= 3 and fedledger_paused == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the eligible workstations are credited.
          fix: Run 'fedledger workstation status' on the workstations without credit.

      - alert: FedledgerNoCredit
        expr: >-
          min without (workstation, state, reason) (fedledger_own_workstation_lost_rounds) >= 2
          and fedledger_paused == 0
        labels: {severity: critical}
        annotations:
          summary: This hospital has earned nothing in the last {{ $value }} rounds.
          fix: The dashboard has the cause for each workstation.

      - alert: FedledgerWorkstationLosingCredit
        expr: fedledger_own_workstation_lost_rounds >= 3 and ignoring (workstation, state, reason) fedledger_paused == 0
        labels: {severity: warning}
        annotations:
          summary: >-
            Workstation {{ $labels.workstation }} has had no credit for {{ $value }} rounds.
            Ledger: {{ $labels.state }}. Agent: {{ $labels.reason }}.
          fix: The dashboard has the agent's reason. If it is unreported, check that the agent runs.

      # The minimum count keeps a single dropout after a restart from exceeding the ratio.
      - alert: FedledgerCreditLow
        expr: >-
          sum without (state) (fedledger_own_recent_outcomes{state!="credited"})
            / sum without (state) (fedledger_own_recent_outcomes) > 0.2
          and sum without (state) (fedledger_own_recent_outcomes) >= 100
          and fedledger_paused == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: This hospital has lost {{ $value | humanizePercentage }} of its possible credits in recent rounds.
          fix: The dashboard lists the workstations that lose the most.

      - alert: FedledgerSuspended
        expr: fedledger_own_suspended == 1
        labels: {severity: critical}
        annotations:
          summary: This hospital is suspended, so it earns nothing.
          fix: Remove the cause, then run 'fedledger governance propose resume-hospital NAME'.

      # The ledger expects nothing of such a hospital, so no rule about lost credit fires.
      - alert: FedledgerPrivacyPolicy
        expr: fedledger_own_privacy_obstacle == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The privacy policy is undecided, out of budget or not accepted by this hospital, so it earns nothing.
          fix: Run 'fedledger doctor', which states the cause and the command that ends it.

      - alert: FedledgerPrivacyBudgetLow
        expr: fedledger_privacy_remaining_rounds <= 10 unless fedledger_own_privacy_obstacle == 1
        labels: {severity: warning}
        annotations:
          summary: "Rounds that still fit the privacy budget: {{ $value }}."
          fix: Export the model, or run 'fedledger governance propose settings epsilon=TOTAL rounds=COUNT'.

      # The metrics are those of 'fedledger workstation status --metrics'. The ledger knows neither max_epsilon nor a
      # release that a quorum's restore has lost.
      - alert: FedledgerWorkstationBudgetLow
        expr: >-
          fedledger_workstation_remaining_rounds <= 10
          and fedledger_workstation_remaining_rounds < fedledger_workstation_study_rounds
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Rounds of study {{ $labels.study }} that still fit the budget at {{ $labels.instance }}: {{ $value }}."
          fix: Run 'fedledger workstation status' there. Raise max_epsilon, or propose a larger budget.

      - alert: FedledgerStudyInvitation
        expr: fedledger_study_info{participation="invited", state!="ended"} == 1
        for: 10m
        labels: {severity: info}
        annotations:
          summary: This hospital has neither joined nor declined the current terms of study {{ $labels.study }}.
          fix: Read 'fedledger study show {{ $labels.study }}', then run 'study join' or 'study leave'.

      - alert: FedledgerStudyRoundsAborting
        expr: >-
          fedledger_study_unpublished_rounds >= 2
          and ignoring (state, participation) fedledger_study_info{state="active"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The rounds of study {{ $labels.study }} keep aborting, so its model does not change.
          fix: The dashboard shows the abort reason and the hospitals without credit.

      - alert: FedledgerStudyNoCredit
        expr: >-
          fedledger_study_uncredited_rounds >= 2
          and ignoring (state, participation) fedledger_study_info{state="active"}
        labels: {severity: warning}
        annotations:
          summary: This hospital has earned nothing in the last {{ $value }} rounds of study {{ $labels.study }}.
          fix: Check that the agents serve that study, with 'fedledger workstation status'.

      - alert: FedledgerStudyBudgetLow
        expr: fedledger_study_remaining_rounds <= 10
        labels: {severity: warning}
        annotations:
          summary: "Rounds that still fit the privacy budget of study {{ $labels.study }}: {{ $value }}."
          fix: Export the model, and propose a larger budget or the end of the study.

      - alert: FedledgerStudyModelDegraded
        expr: fedledger_study_lasting_drop == 1
        labels: {severity: critical}
        annotations:
          summary: The first metric of study {{ $labels.study }} has stayed well short of its best value.
          fix: Its lead removes the cause, and runs 'fedledger study rollback {{ $labels.study }} best'.

      - alert: FedledgerApprovalRequested
        expr: fedledger_proposals_awaiting_approval > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Open proposals that await this hospital: {{ $value }}."
          fix: Review them with 'fedledger governance show'. To agree, run 'fedledger governance approve ID'.

      - alert: FedledgerAggregateOverBudget
        expr: fedledger_last_aggregate_norm > fedledger_last_aggregate_budget and fedledger_last_aggregate_skipped == 0
        labels: {severity: warning}
        annotations:
          summary: Some update exceeded its budget, so the last aggregate was scaled down.
          fix: The dashboard shows any verdict.

      - alert: FedledgerRoundSkipped
        expr: fedledger_recent_skipped_rounds > 0
        labels: {severity: warning}
        annotations:
          summary: The aggregates of {{ $value }} recent rounds failed the norm test.
          fix: Rounds now have two mask layers. If the source goes on, the dashboard soon shows a verdict.

      - alert: FedledgerModelDegraded
        expr: fedledger_model_lasting_drop == 1
        labels: {severity: critical}
        annotations:
          summary: The model's first metric has stayed well short of its best value.
          fix: Run 'fedledger model history', remove the cause, and run 'fedledger governance propose rollback best'.

      - alert: FedledgerModelNotEvaluated
        expr: fedledger_model_unevaluated_rounds >= 3 unless fedledger_paused == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The model's first metric has had no value for {{ $value }} published rounds.
          fix: Check that trainers report the name in the setting 'metrics'. If they do, a workstation sends forged votes.

      - alert: FedledgerHospitalGuilty
        expr: fedledger_investigation_cases{status="guilty"} > 0
        labels: {severity: critical}
        annotations:
          summary: An investigation has found hospital {{ $labels.hospital }} guilty, which suspends it.
          fix: Once it has examined its workstations, run 'fedledger governance propose resume-hospital NAME'.

      - alert: FedledgerLogIncomplete
        expr: fedledger_missing_log_entries > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The validator lacks {{ $value }} entries of the audit log.
          fix: Run 'fedledger doctor'. The validator fetches the entries once a peer that has them is reachable.

      - alert: FedledgerDiskSpaceLow
        expr: fedledger_disk_available_bytes < fedledger_disk_reserve_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The data directory has {{ $value | humanize1024 }}B left. A full disk stops the validator.
          fix: Free space, or stop the validator and move data_directory to a larger disk.
