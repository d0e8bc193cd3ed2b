#!/usr/bin/env bash
# Runs a consortium with the product's own commands: a validator and its agents on each machine (docs/benchmarks.md).
#
#   agent-run.sh prepare PLAN AGENTS_PER_HOSPITAL PARAMETER_COUNT HOST:PORT,... [FLAG_OF_GENESIS_ASSEMBLE...]
#   agent-run.sh machine PLAN INDEX DATA_DIRECTORY OUTPUT_DIRECTORY STEP [ARGUMENT...]
#   agent-run.sh check OUTPUT_DIRECTORY...
#
# FEDLEDGER selects another binary, as for an upgrade. Each function step_NAME below is a STEP. For two rounds, finish
# each line on all machines before the next, and then run the step audit on one:
#
#   install; start_validator; wait_until_ready
#   start_agents 3m; wait_for_round 3; collect 1 2
set -euo pipefail

binary_directory=$(realpath "$(dirname "$0")/../bin")
fedledger=$(realpath "${FEDLEDGER:-$binary_directory/fedledger}")
trainer=$binary_directory/trainer

# create_hospital INDEX AGENT_COUNT ADDRESS
create_hospital() {
	local index=$1 agent_count=$2 number name
	mkdir "$index"
	for ((number = index * agent_count; number < (index + 1) * agent_count; number++)); do
		name=workstation-$number
		"$fedledger" workstation init --directory "$index/$name" --name "$name" --hospital "hospital-$index" \
			--genesis ../genesis.json --sample-count 1250 --max-sample-count 1250
	done >"$index/workstations.csv"
	"$fedledger" hospital init --directory "$index/validator" --name "hospital-$index" \
		--address "$3" --workstations "$index/workstations.csv" >/dev/null
}

prepare_plan() {
	local addresses index
	IFS=, read -ra addresses <<<"$4"
	mkdir "$1"
	cd "$1"
	echo "$3" >parameter-count
	"$trainer" create "$3" >model.safetensors
	for index in "${!addresses[@]}"; do
		create_hospital "$index" "$2" "${addresses[index]}" &
	done
	wait # genesis assemble fails if a request is missing.
	"$fedledger" genesis assemble --name agents --model model.safetensors --set privacy=exact "${@:5}" \
		--auditor "auditor=$("$fedledger" auditor init --directory auditor)" \
		$(printf '%s/validator/request.json ' "${!addresses[@]}") >/dev/null
	"$fedledger" genesis fingerprint draft.json >fingerprint
	for index in "${!addresses[@]}"; do
		"$fedledger" genesis sign draft.json --directory "$index/validator" --fingerprint "$(<fingerprint)" \
			--model model.safetensors >"$index/signature.json"
	done
	"$fedledger" genesis combine draft.json ./*/signature.json
	rm model.safetensors draft.json
}

step_install() {
	cp -r "$plan/$index"/* "$plan/genesis.json" "$plan/auditor" .
	chmod -R go= validator auditor workstation-*
	"$trainer" create "$(<"$plan/parameter-count")" >model.safetensors
	"$fedledger" genesis install genesis.json --directory validator --fingerprint "$(<"$plan/fingerprint")" \
		--model model.safetensors >/dev/null
	sync -f . # The copied keys must survive a power cut.
}

step_start_validator() {
	"$fedledger" validator run --directory validator &>>validator.log &
	echo $! >validator.pid
}

step_wait_until_ready() { "$fedledger" validator status --directory validator --wait --timeout 3m >/dev/null; }

# step_start_agents MAX_TRAINING_DURATION
step_start_agents() {
	local directory
	for directory in workstation-*/; do
		"$fedledger" workstation run --directory "$directory" -- "$trainer" train "$1" &>>"$directory/agent.log" &
		echo $!
	done >agents.pid
}

is_running() { grep -qs '^State:.[^Z]' "/proc/$1/status"; }

# step_stop validator|agents SIGNAL appends the processes' CPU time and peak memory to usage.txt, and ends them.
step_stop() {
	local pid
	for pid in $(<"$1.pid"); do
		awk -v kind="$1" 'NR == 1 { ticks = $14 + $15 } /^VmHWM/ { print kind, "cpu_s", ticks / 100, "peak_kib", $2 }' \
			"/proc/$pid/stat" "/proc/$pid/status" >>"$output/usage.txt" || echo "process $pid ($1) had exited" >&2
		kill -s "$2" "$pid" || true
	done
	for pid in $(<"$1.pid"); do
		while is_running "$pid"; do sleep 0.1; done
	done
	rm "$1.pid"
}

# step_wait_for_round ROUND [PHASE] returns once the validator is in ROUND, and in PHASE if given, or in a later round.
step_wait_for_round() {
	local round phase
	while true; do
		read -r round phase < <("$fedledger" validator status --directory validator --json 2>/dev/null |
			sed -n -E 's/^  "(round|phase)": "?([a-z_0-9]+).*/\2/p' | xargs)
		if ((round > $1)) || [[ $round == "$1" && $phase == "${2:-$phase}" ]]; then return; fi
		is_running "$(<validator.pid)" || { tail -n 5 validator.log >&2 && return 1; }
		sleep 1
	done
}

# step_upgrade MAX_TRAINING_DURATION
step_upgrade() {
	step_stop validator TERM
	step_start_validator
	step_stop agents TERM
	step_start_agents "$1"
}

# step_collect ROUND... stops the agents and records what the hospital holds. Its workstations must have a receipt in
# each ROUND, and the last one must have ended.
step_collect() {
	local last_round=${!#} name
	step_stop agents TERM
	tail -c 200000 validator.log | gzip >"$output/validator.log.gz"
	tail -n 40 workstation-*/agent.log | gzip >"$output/agents.log.gz"
	mkdir -p hospital
	for name in workstation-*; do
		"$fedledger" workstation status --directory "$name" --last 0 --json >"hospital/$name.json"
	done
	"$fedledger" audit sync own-log --key-directory auditor --validator "hospital-$index" >/dev/null
	cp own-log/checkpoint hospital
	"$fedledger" model export trained.safetensors --directory validator --round "$last_round" >/dev/null
	printf '{"hospital": "hospital-%s", "healthy_rounds": [%s], "model_round": %s, "model": %s}\n' \
		"$index" "$(IFS=, && echo "$*")" "$last_round" "$("$trainer" describe trained.safetensors)" >hospital/summary.json
	tar -czf "$output/hospital.tar.gz" hospital
}

# step_audit runs on one machine, after step_collect on all.
step_audit() {
	"$fedledger" audit sync audit --key-directory auditor
	"$fedledger" audit verify audit
	"$fedledger" audit statement audit >statement.csv
	tar -czf "$output/audit.tar.gz" genesis.json statement.csv -C audit entries.jsonl
}

check_run() {
	local directory count=0
	temporary_directory=$(mktemp -d)
	trap 'rm -r "$temporary_directory"' EXIT
	for directory in "$@"; do
		mkdir "$temporary_directory/$((++count))"
		tar -xzf "$directory/hospital.tar.gz" -C "$temporary_directory/$count" || true # promisecheck reports it.
		[[ ! -e $directory/audit.tar.gz ]] || tar -xzf "$directory/audit.tar.gz" -C "$temporary_directory"
	done
	"$binary_directory/promisecheck" --agents "$temporary_directory" "$temporary_directory"/*/hospital
}

case ${1:-} in
prepare) prepare_plan "${@:2}" ;;
check) check_run "${@:2}" ;;
machine)
	mkdir -p "$4" "$5"
	plan=$(realpath "$2") index=$3 output=$(realpath "$5")
	cd "$4"
	"step_$6" "${@:7}"
	;;
*) echo "the command is '${1:-}', expected prepare, machine or check" >&2 && exit 2 ;;
esac
