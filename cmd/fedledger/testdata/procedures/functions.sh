# Functions for the scripts of procedures_test.go. A test compares each quoted argument of run_step and decide_step with
# the commands of the manual.

# expand_step COMMAND replaces each word in capitals by the variable of that name.
expand_step() { eval "echo $(sed -E 's/ ([A-Z]{2,})(\.\.\.)?/ $\1/g' <<< "$1")"; }
# run_step COMMAND OPTION...
run_step() { fedledger $(expand_step "$1") "${@:2}"; }
# decide_step COMMAND has $voters approve the proposal of COMMAND, and waits until it is applied.
decide_step() { apply_change $(expand_step "${1#governance propose }"); }

start_workstation() { fedledger workstation run --directory "$1" >> "$1.log" 2>&1 & echo $! > "$1.pid"; }
# Its conditions start several processes.
wait_until() { until "$@"; do sleep 0.5; done; }

add_study_table() { printf '[studies.%s]\ncommand = ["sh", "-c", "%s > $FEDLEDGER_OUTPUT"]\n' "$2" "$3" >> "$1/config.toml"; }

propose_query() {
  cat > "$1.toml" << END
name = "$1"
privacy = "exact"
hospitals = ["north", "south", "east"]
workstations = ["north-ct", "south-ct", "east-ct"]
training_time = "1s"
[[questions]]
kind = "count"
END
  apply_change query "$1.toml"
}
expect_answer() { expect_output ',count,75,' fedledger query result "$1" --directory north --wait --csv --unsuppressed; }

# create_studies VALIDATOR_DIRECTORY... starts their workstations on the study default, and on lung, which has an
# optimizer. The query census then has its answer, and the query survey waits for the consent of east.
create_studies() {
  local name header='{"table0.count":{"dtype":"I64","shape":[],"data_offsets":[0,8]}}'
  validators=("$@")
  workstations=("${@/%-new/}") && workstations=("${workstations[@]/%/-ct}")
  printf '\100\0\0\0\0\0\0\0%-64s\031\0\0\0\0\0\0\0' "$header" > sums.safetensors
  sh train.sh > lung.safetensors
  apply_change study lung --model lung.safetensors --hospitals "north,south,east,$4" --collusion-limit 1 \
    --set privacy=exact --set norm_limit=4 --set server_optimizer=fedadam --set retained_rounds=2
  propose_query census
  propose_query survey
  for name in "$@"; do fedledger study join lung --directory "$name"; done
  for name in "${@:1:2}"; do fedledger study join survey --directory "$name"; done
  for name in "${@:1:3}"; do fedledger study join census --directory "$name"; done
  for name in "${workstations[@]}"; do
    add_study_table "$name" default "sh $PWD/train.sh"
    add_study_table "$name" lung "sh $PWD/train.sh"
  done
  for name in "${workstations[@]:0:3}"; do
    add_study_table "$name" census "cat $PWD/sums.safetensors"
    add_study_table "$name" survey "cat $PWD/sums.safetensors"
  done
  for name in "${workstations[@]}"; do start_workstation "$name"; done
  expect_answer census
  wait_for_credit lung
}

get_round() { get_field round fedledger validator status --directory north; }
has_credit_after() {
  fedledger workstation status --directory "$1" --study "$2" |
    awk -v round="$3" '$1 + 0 > round && / finalized .*published/' | grep . > /dev/null
}
# wait_for_credit STUDY... returns once each workstation is credited in a published round that is not yet open.
wait_for_credit() {
  local round name study
  round=$(get_round)
  for study in "$@"; do
    for name in "${workstations[@]}"; do wait_until has_credit_after "$name" "$study" "$round"; done
  done
}

# check_studies follows each procedure.
check_studies() {
  fedledger study join survey --directory east
  expect_answer survey
  expect_answer census
  wait_for_credit default lung
  audit_log
}

stop_validators() { for name in "${validators[@]}"; do stop_process "$name"; done; }
start_validators() {
  local name
  for name in "$@"; do start_validator "$name"; done
  for name in "$@"; do fedledger validator status --wait --allow-missing-models --directory "$name" > /dev/null; done
}

# list_digests FIELD prints that field of each retained model of lung, oldest first.
list_digests() {
  fedledger model list --study lung --directory north --json | sed -n -E "s/^ *\"$1\": \"([0-9a-f]{64})\".*/\1/p"
}

# lose_artifacts DIGEST... stops all validators, while lung is paused. Each then loses those artifacts, and the
# aggregates from which it could compute them. The directory kept-blobs has those of west.
lose_artifacts() {
  local digest name aggregates
  # A validator that has yet to finish the last round of lung would compute them again.
  wait_for_credit default
  audit_log
  aggregates=$(grep '"study":1\b' log/entries.jsonl | grep -o -E '"aggregate_digest":"[0-9a-f]{64}' | cut -d '"' -f 4)
  stop_validators
  rm -rf kept-blobs && cp -R west/data/blobs kept-blobs
  for digest in "$@" $aggregates; do
    for name in "${validators[@]}"; do rm -f "$name"/data/blobs/*"$digest"*; done
  done
}

# stall_lung leaves a round of lung in recovery, because every validator has lost the optimizer's state.
stall_lung() {
  apply_change pause --study lung
  lose_artifacts $(list_digests optimizer_state_digest)
  start_validators "${validators[@]}"
  apply_change resume --study lung
  wait_until is_stalled
}
is_stalled() {
  local status
  status=$(fedledger validator status --directory north --json)
  [[ $status == *'"optimizer_state_missing": true'* && $status == *'"phase": "recovery"'* ]]
}

# read_study PATTERN waits until doctor has a finding that matches PATTERN, and sets STUDY to the one that it names.
read_study() {
  wait_until expect_failure "$1" fedledger doctor --directory north > finding.txt
  STUDY=$(sed -n -E '$s/.*of study "([^"]*)".*/\1/p' finding.txt)
  [ "$STUDY" = lung ]
}
