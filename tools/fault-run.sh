#!/usr/bin/env bash
# Runs the scenario of fault-run.jq on one machine for each validator, with power cuts (docs/benchmarks.md).
#
#   fault-run.sh prepare PLAN SEED HOST:PORT,...     needs jq; each machine uses 20 ports from PORT
#   fault-run.sh machine PLAN INDEX DATA_DIRECTORY OUTPUT_DIRECTORY STEP [ARGUMENT...]
#   fault-run.sh check RESULT_DIRECTORY OUTPUT_DIRECTORY...
#
# The first faulty_count machines have the faulty validators, and never lose power. So they also run all that records
# or must outlast a power cut: machine i has the workstations and light gateways of each hospital i modulo faulty_count.
# Each function step_NAME below is a STEP. Run them on all machines, in this order:
#
#   start; wait_for_phase 1 submit                   then partition a few machines one way for some seconds
#   wait_until_stopped; (power cut); restart         three times: in check-in, uploads and recovery
#   wait_for_phase 5 submit; (split in halves by index); record_split SECONDS; (heal)
#   collect
set -euo pipefail

tool_directory=$(realpath "$(dirname "$0")")
PATH=$tool_directory/../bin:$PATH
readonly removal_round=5

prepare_plan() {
	local machines addresses endpoints=() port_counts=() hospital index
	IFS=, read -ra machines <<<"$3"
	addresses=("${machines[@]}")
	# With 60 validators, that leaves room within the fault limit for one faulty member.
	local validator_count=${#machines[@]} faulty_count=$((${#machines[@]} * 3 / 10))
	local hospital_count=$((validator_count + validator_count / 3))
	for hospital in $(seq "$validator_count" $((hospital_count - 1))) $(seq 0 $((hospital_count - 1))); do
		index=$((hospital % faulty_count))
		addresses+=("${machines[index]%:*}:$((${machines[index]##*:} + 2 + ++port_counts[index]))")
	done
	for ((index = 0; index < faulty_count; index++)); do
		endpoints+=("${machines[index]%:*}:"{$((${machines[index]##*:} + 1)),$((${machines[index]##*:} + 2))})
	done
	jq -n -f "$tool_directory/fault-run.jq" --argjson n "$validator_count" --argjson faulty_count "$faulty_count" \
		--argjson seed "$2" |
		fedledger-bench prepare /dev/stdin --addresses "$(join_list "${addresses[@]}")" --log-level debug --output "$1"
	declare -p validator_count hospital_count faulty_count endpoints >"$1/layout.sh"
}

join_list() { (IFS=, && echo "$*"); }

# wait_for_phase VALIDATOR ROUND PHASE
wait_for_phase() { fedledger-bench wait --plan "$plan" --index "$1" --round "$2" --phase "$3"; }

# Only one machine waits, because a validator keeps few connections of the one key that all of them use.
step_wait_for_phase() { ((index > 0)) || wait_for_phase $((validator_count - 2)) "$@"; }

# start_runner NAME ENDPOINT FLAG...
start_runner() {
	local address=$2
	[[ $address == 127.* ]] || address=:${address##*:}
	fedledger-bench hospital --plan "$plan" --data "$1" --output "$1" --serve "$address" --stall-timeout 4m "${@:3}" \
		&>"$output/$1.log" &
}

step_start() {
	if ((index >= faulty_count)); then
		fedledger-bench install --plan "$plan" --index "$index" --data own >/dev/null
		step_restart
		return
	fi
	local own=("$index") external=() hospital
	for ((hospital = index + faulty_count; hospital < hospital_count; hospital += faulty_count)); do
		if ((hospital < validator_count)); then external+=("$hospital"); else own+=("$hospital"); fi
	done
	fedledger-bench install --plan "$plan" --index "$(join_list "${external[@]}")" --data external >/dev/null
	for hospital in "${external[@]}"; do
		fedledger gateway run --directory "external/standbys/$hospital" &>"external/standbys/$hospital/validator.log" &
		echo $!
	done >"$output/pids"
	start_runner own "${endpoints[2 * index]}" --index "$(join_list "${own[@]}")"
	start_runner external "${endpoints[2 * index + 1]}" --index "$(join_list "${external[@]}")" --external-validator
	if ((index == 0)); then merge_parts &>"$output/merge.log" & fi
}

merge_parts() {
	local exit_code=0
	fedledger-bench merge --plan "$plan" --from "$(join_list "${endpoints[@]}")" --output result || exit_code=$?
	mkdir -p result
	echo "$exit_code" >result/exit-code
}

# stop_in_phase ROUND PHASE DELAY_SECONDS stops the validator, so that a later power cut finds it in that phase.
stop_in_phase() {
	wait_for_phase "$index" "$1" "$2"
	sleep "$3"
	kill -STOP "$(<"$output/pids")"
}

approve_removal() {
	local flags=(--directory "own/hospitals/$index" --timeout 2m) attempt
	wait_for_phase "$index" "$removal_round" submit
	if ((index == faulty_count)); then
		fedledger governance propose remove-hospital "hospital-$((faulty_count - 1))" "${flags[@]}"
		return
	fi
	for attempt in {1..60}; do
		sleep 1
		if fedledger governance approve 1 "${flags[@]}"; then return; fi
	done
}

# step_restart counts the starts in the output directory, which a power cut must not affect.
step_restart() {
	((index >= faulty_count)) || return 0
	fedledger validator run --directory "own/hospitals/$index" &>>"own/hospitals/$index/validator.log" &
	echo $! >"$output/pids"
	date +%s.%N >>"$output/start-times"
	case $(wc -l <"$output/start-times") in
	1) stop_in_phase 2 check_in 0.3 ;;
	2) stop_in_phase 3 submit 5 ;;
	3) stop_in_phase 4 recovery 0 ;;
	4) approve_removal ;;
	esac &>>"$output/steps.log" &
}

step_wait_until_stopped() {
	((index >= faulty_count)) || return 0
	local state=
	until [[ $state == T ]]; do
		sleep 0.1
		read -r _ _ state _ <"/proc/$(<"$output/pids")/stat"
	done
}

step_record_split() { echo "$(date +%s.%N),$(sleep "$1" && date +%s.%N)" >split; }

# step_collect waits for the merge, which ends by closing the runners' endpoints.
step_collect() {
	while (: <>"/dev/tcp/${endpoints[0]/://}") 2>/dev/null; do sleep 1; done
	kill $(<"$output/pids") || echo "a process had exited" >&2
	grep -aE 'block executed|vote cast' "own/hospitals/$index/validator.log" | gzip >"$output/validator-$index.log.gz"
	{ grep -asv level=DEBUG ./*/*/*/validator.log ./*/workstations.log || true; } | cut -c -400 | tail -n 15000 |
		gzip >"$output/processes.log.gz"
	((index == 0)) || return 0
	until [[ -e result/exit-code ]]; do sleep 1; done
	grep -Ev '^(  |validator )' "$output/merge.log"
	cp "$plan/scenario.json" split result
	echo $((validator_count / 2)) >result/split-side-size
	# The receipts repeat checkpoints at distances beyond the window of gzip.
	XZ_OPT=-3 tar -cJf "$output/result.tar.xz" -C result .
}

check_run() {
	local result=$1 directory path
	mkdir -p "$result/logs"
	for directory in "${@:2}"; do
		[[ ! -e $directory/result.tar.xz ]] || tar -xf "$directory/result.tar.xz" -C "$result"
		for path in "$directory"/validator-*.log.gz; do gzip -dc "$path" >"$result/logs/$(basename "$path" .gz)"; done
	done
	promisecheck --split "$(<"$result/split")" --split-side-size "$(<"$result/split-side-size")" \
		"$result/scenario.json" "$result"
	grep -qs "\"type\":\"epoch\",\"round\":$removal_round," "$result"/validators/*/entries.jsonl ||
		{ echo "the validators did not change after round $removal_round" >&2 && return 1; }
	(($(<"$result/exit-code") == 0)) || { echo "the runner's checks failed; see merge.log" >&2 && return 1; }
}

case ${1:-} in
prepare) prepare_plan "${@:2}" ;;
check) check_run "${@:2}" ;;
machine)
	mkdir -p "$4" "$5"
	plan=$(realpath "$2") index=$3 output=$(realpath "$5")
	source "$plan/layout.sh"
	cd "$4"
	"step_$6" "${@:7}"
	;;
*) echo "the command is '${1:-}', expected prepare, machine or check" >&2 && exit 2 ;;
esac
