# Run with: promtool test rules alerts_test.yml
# Each instance is named after its condition. Every rule must fire for its instance and for no other.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="fedledger", instance="down"}', values: 0x40}
      - {series: 'up{job="fedledger", instance="healthy"}', values: 1x40}
      - {series: 'up{job="fedledger", instance="crashing"}', values: 1x19 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1 0 0 1}
      - {series: 'up{job="fedledger", instance="restarted"}', values: 1x34 0 1 0 1x2}
      - {series: 'process_start_time_seconds{job="fedledger", instance="restarted"}', values: 0x34 _ 2100 _ 2220x2}
      - {series: 'process_start_time_seconds{job="fedledger", instance="crashing-between-scrapes"}', values: 0+60x40}
      - {series: 'fedledger_connected_validators{instance="healthy"}', values: 50x40}
      - {series: 'fedledger_connected_validators{instance="at-risk"}', values: 40x40}
      - {series: 'fedledger_connected_validators{instance="no-quorum"}', values: 39x40}
      - {series: 'fedledger_connected_validators{instance="not-ready"}', values: 60x40}
      - {series: 'fedledger_quorum_validators{instance="healthy"}', values: 40x40}
      - {series: 'fedledger_quorum_validators{instance="at-risk"}', values: 40x40}
      - {series: 'fedledger_quorum_validators{instance="no-quorum"}', values: 40x40}
      - {series: 'fedledger_quorum_validators{instance="not-ready"}', values: 40x40}
      - {series: 'fedledger_committee_validators{instance="healthy"}', values: 60x40}
      - {series: 'fedledger_committee_validators{instance="at-risk"}', values: 60x40}
      - {series: 'fedledger_committee_validators{instance="no-quorum"}', values: 60x40}
      - {series: 'fedledger_standby_up{instance="healthy"}', values: 1x40}
      - {series: 'fedledger_standby_up{instance="no-standby"}', values: 0x40}
      - {series: 'fedledger_standby_serving{instance="healthy"}', values: 0x20 1x19}
      - {series: 'fedledger_standby_serving{instance="failing-over"}', values: 1x40}
      - {series: 'fedledger_consecutive_standby_rounds{instance="healthy"}', values: 0x20 1x9 2x9}
      - {series: 'fedledger_consecutive_standby_rounds{instance="failing-over"}', values: 3x40}
      - {series: 'fedledger_consecutive_low_participation_rounds{instance="dropouts"}', values: 3x40}
      - {series: 'fedledger_consecutive_low_participation_rounds{instance="paused"}', values: 3x40}
      - {series: 'fedledger_credit_at_risk{instance="healthy", resource="disk sync"}', values: 0x30 1x9}
      - {series: 'fedledger_credit_at_risk{instance="paused", resource="uplink"}', values: 1x40}
      - {series: 'fedledger_credit_at_risk{instance="slow-link", resource="uplink"}', values: 1x40}
      - {series: 'fedledger_paused{instance="slow-link"}', values: 0x40}
      - {series: 'fedledger_ready{instance="healthy"}', values: 1x40}
      - {series: 'fedledger_ready{instance="no-quorum"}', values: 0x40}
      - {series: 'fedledger_ready{instance="not-ready"}', values: 0x40}
      - {series: 'fedledger_protocol_version{instance="upgraded"}', values: 2x40}
      - {series: 'fedledger_peer_protocol_version{instance="upgraded", hospital="north"}', values: 2x40}
      - {series: 'fedledger_peer_protocol_version{instance="upgraded", hospital="south"}', values: 1x40}
      - {series: 'fedledger_round{instance="healthy"}', values: 8x40}
      - {series: 'fedledger_round{instance="lagging"}', values: 7x40}
      - {series: 'fedledger_peer_round{instance="healthy", hospital="north"}', values: 9x40}
      - {series: 'fedledger_peer_round{instance="healthy", hospital="south"}', values: 9x40}
      - {series: 'fedledger_peer_round{instance="healthy", hospital="lying"}', values: 999x40}
      - {series: 'fedledger_peer_round{instance="lagging", hospital="north"}', values: 9x40}
      - {series: 'fedledger_round_age_seconds{instance="healthy"}', values: 600x40}
      - {series: 'fedledger_round_age_seconds{instance="stalled"}', values: 1000x40}
      - {series: 'fedledger_round_age_seconds{instance="paused"}', values: 1000x40}
      - {series: 'fedledger_round_schedule_seconds{instance="healthy"}', values: 980x40}
      - {series: 'fedledger_round_schedule_seconds{instance="stalled"}', values: 980x40}
      - {series: 'fedledger_round_schedule_seconds{instance="paused"}', values: 980x40}
      - {series: 'fedledger_paused{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_paused{instance="stalled"}', values: 0x40}
      - {series: 'fedledger_paused{instance="aborting"}', values: 0x40}
      - {series: 'fedledger_paused{instance="paused"}', values: 1x40}
      - {series: 'fedledger_consecutive_unpublished_rounds{instance="healthy"}', values: 0x30 1x9}
      - {series: 'fedledger_consecutive_unpublished_rounds{instance="aborting"}', values: 2x40}
      - {series: 'fedledger_consecutive_unpublished_rounds{instance="paused"}', values: 2x40}
      - {series: 'fedledger_last_round_credited_workstations{instance="healthy"}', values: 2280x40}
      - {series: 'fedledger_last_round_credited_workstations{instance="dropouts"}', values: 1800x40}
      - {series: 'fedledger_last_round_eligible_workstations{instance="healthy"}', values: 2400x40}
      - {series: 'fedledger_last_round_eligible_workstations{instance="dropouts"}', values: 2400x40}
      - {series: 'fedledger_disk_available_bytes{instance="healthy"}', values: 11000000000x40}
      - {series: 'fedledger_disk_available_bytes{instance="full"}', values: 9000000000x40}
      - {series: 'fedledger_disk_available_bytes{instance="small-disk"}', values: 1900000000x40}
      - {series: 'fedledger_disk_reserve_bytes{instance="healthy"}', values: 10737418240x40}
      - {series: 'fedledger_disk_reserve_bytes{instance="full"}', values: 10737418240x40}
      - {series: 'fedledger_disk_reserve_bytes{instance="small-disk"}', values: 1610612736x40}
      - {series: 'fedledger_task_failing{instance="healthy", task="spool"}', values: 0x24 1x15}
      - {series: 'fedledger_task_failing{instance="read-only", task="share_key_rotation"}', values: 1x40}
      - {series: 'fedledger_history_conflict{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_history_conflict{instance="halted"}', values: 1x40}
      - {series: 'fedledger_missing_log_entries{instance="healthy"}', values: 0x30 900x9}
      - {series: 'fedledger_missing_log_entries{instance="gap"}', values: 900x40}
      - {series: 'fedledger_last_aggregate_norm{instance="healthy"}', values: 300x40}
      - {series: 'fedledger_last_aggregate_budget{instance="healthy"}', values: 1000x40}
      - {series: 'fedledger_last_aggregate_skipped{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_recent_skipped_rounds{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_last_aggregate_norm{instance="scaled"}', values: 1200x40}
      - {series: 'fedledger_last_aggregate_budget{instance="scaled"}', values: 1000x40}
      - {series: 'fedledger_last_aggregate_skipped{instance="scaled"}', values: 0x40}
      - {series: 'fedledger_recent_skipped_rounds{instance="scaled"}', values: 0x40}
      - {series: 'fedledger_last_aggregate_norm{instance="skipped"}', values: 50000x40}
      - {series: 'fedledger_last_aggregate_budget{instance="skipped"}', values: 1000x40}
      - {series: 'fedledger_last_aggregate_skipped{instance="skipped"}', values: 1x40}
      - {series: 'fedledger_recent_skipped_rounds{instance="skipped"}', values: 1x40}
      - {series: 'fedledger_investigation_cases{instance="healthy", hospital="north", status="guilty"}', values: 0x40}
      - {series: 'fedledger_investigation_cases{instance="verdict", hospital="north", status="guilty"}', values: 1x40}
      - {series: 'fedledger_model_lasting_drop{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_model_lasting_drop{instance="degraded"}', values: 1x40}
      - {series: 'fedledger_model_unevaluated_rounds{instance="healthy"}', values: 2x40}
      - {series: 'fedledger_model_unevaluated_rounds{instance="paused"}', values: 3x40}
      - {series: 'fedledger_model_unevaluated_rounds{instance="unevaluated"}', values: 3x40}
      - {series: 'fedledger_paused{instance="dropouts"}', values: 0x40}
      - {series: 'fedledger_paused{instance="losing"}', values: 0x40}
      - {series: 'fedledger_paused{instance="no-credit"}', values: 0x40}
      - {series: 'fedledger_paused{instance="intermittent"}', values: 0x40}
      - {series: 'fedledger_last_round_credited_workstations{instance="paused"}', values: 0x40}
      - {series: 'fedledger_last_round_eligible_workstations{instance="paused"}', values: 2400x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="healthy", workstation="a"}', values: 0x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="healthy", workstation="b"}', values: 2x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="losing", workstation="a"}', values: 0x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="no-credit", workstation="a"}', values: 2x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="no-credit", workstation="b"}', values: 2x40}
      - {series: 'fedledger_own_workstation_lost_rounds{instance="paused", workstation="a"}', values: 3x40}
      - series: 'fedledger_own_workstation_lost_rounds{instance="losing", workstation="b", state="dropout", reason="late"}'
        values: 3x40
      - {series: 'fedledger_own_recent_outcomes{instance="healthy", state="credited"}', values: 95x40}
      - {series: 'fedledger_own_recent_outcomes{instance="healthy", state="dropout"}', values: 5x40}
      - {series: 'fedledger_own_recent_outcomes{instance="intermittent", state="credited"}', values: 70x40}
      - {series: 'fedledger_own_recent_outcomes{instance="intermittent", state="dropout"}', values: 15x40}
      - {series: 'fedledger_own_recent_outcomes{instance="intermittent", state="absent"}', values: 15x40}
      - {series: 'fedledger_own_recent_outcomes{instance="restarted", state="credited"}', values: 3x40}
      - {series: 'fedledger_own_recent_outcomes{instance="restarted", state="absent"}', values: 1x40}
      - {series: 'fedledger_paused{instance="restarted"}', values: 0x40}
      - {series: 'fedledger_own_privacy_obstacle{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_own_privacy_obstacle{instance="refusing"}', values: 1x40}
      - {series: 'fedledger_privacy_remaining_rounds{instance="healthy"}', values: 11x40}
      - {series: 'fedledger_privacy_remaining_rounds{instance="low-budget"}', values: 10x40}
      - {series: 'fedledger_privacy_remaining_rounds{instance="refusing"}', values: 0x40}
      - {series: 'fedledger_privacy_remaining_rounds{instance="spent-by-aborts"}', values: 0x40}
      - {series: 'fedledger_own_privacy_obstacle{instance="spent-by-aborts"}', values: 0x40}
      - {series: 'fedledger_own_suspended{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_own_suspended{instance="suspended"}', values: 1x40}
      - {series: 'fedledger_proposals_awaiting_approval{instance="healthy"}', values: 0x40}
      - {series: 'fedledger_proposals_awaiting_approval{instance="proposal"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="FedledgerAggregateOverBudget", instance="scaled"}', value: 1}
          - {labels: '{alertname="FedledgerRoundSkipped", instance="skipped"}', value: 1}
          - {labels: '{alertname="FedledgerModelDegraded", instance="degraded"}', value: 1}
          - {labels: '{alertname="FedledgerModelNotEvaluated", instance="unevaluated"}', value: 1}
          - {labels: '{alertname="FedledgerHospitalGuilty", instance="verdict"}', value: 1}
          - {labels: '{alertname="FedledgerValidatorDown", instance="down"}', value: 1}
          - {labels: '{alertname="FedledgerValidatorRestarting", instance="crashing"}', value: 1}
          - {labels: '{alertname="FedledgerValidatorRestarting", instance="crashing-between-scrapes"}', value: 1}
          - {labels: '{alertname="FedledgerStandbyDown", instance="no-standby"}', value: 1}
          - {labels: '{alertname="FedledgerStandbyServing", instance="failing-over"}', value: 1}
          - {labels: '{alertname="FedledgerCreditAtRisk", instance="slow-link"}', value: 1}
          - {labels: '{alertname="FedledgerTaskFailing", instance="read-only"}', value: 1}
          - {labels: '{alertname="FedledgerHistoryConflict", instance="halted"}', value: 1}
          - {labels: '{alertname="FedledgerQuorumLost", instance="no-quorum"}', value: 1}
          - {labels: '{alertname="FedledgerQuorumAtRisk", instance="at-risk"}', value: 1}
          - {labels: '{alertname="FedledgerValidatorNotReady", instance="not-ready"}', value: 1}
          - {labels: '{alertname="FedledgerProtocolMismatch", instance="upgraded"}', value: 1}
          - {labels: '{alertname="FedledgerValidatorLagging", instance="lagging"}', value: 1}
          - {labels: '{alertname="FedledgerRoundStalled", instance="stalled"}', value: 1}
          - {labels: '{alertname="FedledgerRoundsAborting", instance="aborting"}', value: 1}
          - {labels: '{alertname="FedledgerLowParticipation", instance="dropouts"}', value: 1}
          - {labels: '{alertname="FedledgerDiskSpaceLow", instance="full"}', value: 1}
          - {labels: '{alertname="FedledgerLogIncomplete", instance="gap"}', value: 1}
          - {labels: '{alertname="FedledgerNoCredit", instance="no-credit"}', value: 1}
          - {labels: '{alertname="FedledgerWorkstationLosingCredit", instance="losing"}', value: 1}
          - {labels: '{alertname="FedledgerCreditLow", instance="intermittent"}', value: 1}
          - {labels: '{alertname="FedledgerSuspended", instance="suspended"}', value: 1}
          - {labels: '{alertname="FedledgerPrivacyPolicy", instance="refusing"}', value: 1}
          - {labels: '{alertname="FedledgerPrivacyBudgetLow", instance="low-budget"}', value: 1}
          - {labels: '{alertname="FedledgerPrivacyBudgetLow", instance="spent-by-aborts"}', value: 1}
          - {labels: '{alertname="FedledgerApprovalRequested", instance="proposal"}', value: 1}
    alert_rule_test:
      - alertname: FedledgerWorkstationLosingCredit
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, instance: losing, workstation: b, state: dropout, reason: late}
            exp_annotations:
              summary: "Workstation b has had no credit for 3 rounds. Ledger: dropout. Agent: late."
              fix: The dashboard has the agent's reason. If it is unreported, check that the agent runs.
  # Rounds take 45 minutes. An alert about a series must count rounds instead of minutes.
  - interval: 1m
    input_series:
      - {series: 'fedledger_paused{instance="once"}', values: 0x179}
      - {series: 'fedledger_last_round_published{instance="once"}', values: 1x44 0x44 1x89}
      - {series: 'fedledger_consecutive_unpublished_rounds{instance="once"}', values: 0x44 1x44 0x89}
      - {series: 'fedledger_last_round_credited_workstations{instance="once"}', values: 10x44 0x44 10x89}
      - {series: 'fedledger_last_round_eligible_workstations{instance="once"}', values: 10x179}
      - {series: 'fedledger_consecutive_low_participation_rounds{instance="once"}', values: 0x44 1x44 0x89}
      - {series: 'fedledger_standby_serving{instance="once"}', values: 0x44 1x44 0x89}
      - {series: 'fedledger_consecutive_standby_rounds{instance="once"}', values: 0x44 1x44 0x89}
      - {series: 'fedledger_paused{instance="twice"}', values: 0x179}
      - {series: 'fedledger_last_round_published{instance="twice"}', values: 1x44 0x89 1x44}
      - {series: 'fedledger_consecutive_unpublished_rounds{instance="twice"}', values: 0x44 1x44 2x44 0x44}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 89m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 100m
        exp_samples: [{labels: '{alertname="FedledgerRoundsAborting", instance="twice"}', value: 1}]
  # Each study has one fault, or none. A paused one raises no alert about its last rounds.
  - interval: 1m
    input_series:
      - {series: 'fedledger_study_info{study="new", state="waiting", participation="invited"}', values: 1x20}
      - {series: 'fedledger_study_info{study="missed", state="ended", participation="invited"}', values: 1x20}
      - {series: 'fedledger_study_info{study="off", state="active", participation="joined"}', values: 1x20}
      - {series: 'fedledger_study_unpublished_rounds{study="off"}', values: 2x20}
      - {series: 'fedledger_study_uncredited_rounds{study="off"}', values: 1x20}
      - {series: 'fedledger_study_info{study="unserved", state="active", participation="joined"}', values: 1x20}
      - {series: 'fedledger_study_uncredited_rounds{study="unserved"}', values: 2x20}
      - {series: 'fedledger_study_info{study="paused", state="paused", participation="joined"}', values: 1x20}
      - {series: 'fedledger_study_unpublished_rounds{study="paused"}', values: 2x20}
      - {series: 'fedledger_study_uncredited_rounds{study="paused"}', values: 2x20}
      - {series: 'fedledger_study_remaining_rounds{study="paused"}', values: 11x20}
      - {series: 'fedledger_study_remaining_rounds{study="spent"}', values: 0x20}
      - {series: 'fedledger_study_lasting_drop{study="damaged"}', values: 1x20}
      - {series: 'fedledger_workstation_remaining_rounds{study="own-limit"}', values: 3x20}
      - {series: 'fedledger_workstation_study_rounds{study="own-limit"}', values: 50x20}
      - {series: 'fedledger_workstation_remaining_rounds{study="ending"}', values: 3x20}
      - {series: 'fedledger_workstation_study_rounds{study="ending"}', values: 3x20}
    promql_expr_test:
      - expr: count by (alertname, study) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="FedledgerStudyInvitation", study="new"}', value: 1}
          - {labels: '{alertname="FedledgerWorkstationBudgetLow", study="own-limit"}', value: 1}
          - {labels: '{alertname="FedledgerStudyRoundsAborting", study="off"}', value: 1}
          - {labels: '{alertname="FedledgerStudyNoCredit", study="unserved"}', value: 1}
          - {labels: '{alertname="FedledgerStudyBudgetLow", study="spent"}', value: 1}
          - {labels: '{alertname="FedledgerStudyModelDegraded", study="damaged"}', value: 1}
