# A validator and a member's gateway miss rounds while their workstations earn nothing, and then all processes restart.
stop_process west
enable_dashboard west 20
start_validator west
wait_until_ready west
for name in clinic-{ct,mri}; do wait_until is_credited $name; done
stop_process clinic-mri
fedledger hospital revoke clinic-mri --directory clinic --wait

for name in west-ct clinic-ct; do stop_process $name; done
kill -STOP $(cat west.pid clinic.pid)
end_round=$(($(get_round) + 8))
has_reached_end() { (($(get_round) >= end_round)); }
wait_until has_reached_end
apply_change pause
kill -CONT $(cat west.pid clinic.pid)

audit_log
fedledger audit statement log --genesis genesis.json > statement.csv
last_round=$(($(get_round) - 1))
# count_offered_rounds WORKSTATION IS_FOUNDING counts the rounds with training for which it was enrolled.
count_offered_rounds() {
  awk -v name="\"workstation\":\"$1\"" -v is_enrolled="$2" '
    /^\{"type":"workstation"/ && index($0, name) { is_enrolled = !/"revoked":true/ }
    /^\{"type":"round_result"/ && !/ended early/ { count += is_enrolled }
    END { print count }' log/entries.jsonl
}
declare -A possible_counts=(
  [west]=$(count_offered_rounds west-ct 1)
  [clinic]=$(($(count_offered_rounds clinic-ct 0) + $(count_offered_rounds clinic-mri 0)))
)
require_true_figures() {
  for name in west clinic; do
    wait_until has_metric $name own_recent_outcomes "${possible_counts[$name]}"
    wait_until has_metric $name own_recent_first_round 1
    wait_until has_metric $name own_recent_last_round $last_round
    has_metric $name 'own_recent_outcomes{state="credited"}' "$(awk -F, -v name=$name '$1 == name { print $2 + $3 + $10 }' statement.csv)"
    (($(sum_metric $name own_workstation_lost_rounds) >= 6))
  done
}
require_true_figures

for name in "${hospitals[@]}" clinic; do stop_process $name; done
for name in "${hospitals[@]}"; do start_validator $name; done
start_gateway clinic
require_true_figures
