#!/usr/bin/env bash
# Usage: sweep.sh SHARD_INDEX SHARD_COUNT [FIRST_SEED]
# Runs one shard of 20,000 simulated schedules on all cores, and exits 1 if any fails (docs/testing.md).
set -euo pipefail

export SIMULATOR=${SIMULATOR:-$(dirname "$0")/../bin/fedledger-simulate}
readonly positive='[1-9][0-9]*'
if ! [[ $* =~ ^(0|$positive)\ $positive(\ $positive)?$ && $1 -lt $2 && -x $SIMULATOR ]]; then
	echo "expected SHARD_INDEX from 0 to SHARD_COUNT - 1, SHARD_COUNT, an optional FIRST_SEED," \
		"and $SIMULATOR from 'make simulator'" >&2
	exit 2
fi
readonly shard_index=$1 shard_count=$2 first_seed=${3:-1}

# In these tables, a line has the number of schedules, the number for one process, and the flags.
# The longest processes start first.
readonly large_parts='
	1     1    --validators 60 --short
	2     1    --validators 22 --coalition
	4     1    --validators 4 --studies --investigations
	4     1    --validators 16 --coalition --policy differential
	5     2    --validators 10 --studies
	50    10   --validators 10 --coalition'
readonly short_parts='
	300   100  --validators 7 --short
	300   100  --validators 6 --short
	1500  150  --validators 4 --short --links
	1000  150  --validators 4 --short --relays
	1000  150  --validators 4 --short --packed
	5834  150  --validators 4 --short'
# Each of these lines runs with each kind of schedule, and its number of schedules is multiplied by the kind's weight.
readonly feature_parts='
	1     2    --validators 7 --studies
	1     4    --validators 5 --studies
	4     4    --validators 4 --studies
	2     4    --validators 4 --study-changes
	1     2    --validators 4 --studies --max-training-time 3h
	2     4    --validators 4 --studies --links
	2     4    --validators 4 --studies --relays --packed
	2     4    --validators 4 --studies --policy differential
	1     4    --validators 4 --studies --policy cohort
	1     4    --validators 4 --studies --policy refusal
	1     4    --validators 4 --studies --policy repeats
	1     2    --validators 7 --investigations
	3     5    --validators 4 --investigations
	1     5    --validators 4 --investigations --links
	1     5    --validators 4 --investigations --packed --relays
	1     5    --validators 4 --investigations --policy differential
	1     5    --validators 7 --policy differential
	1     5    --validators 7 --policy refusal
	2     10   --validators 5 --policy cohort --relays
	2     10   --validators 5 --policy repeats --packed
	4     10   --validators 4 --policy differential --links
	10    10   --validators 4 --policy differential
	10    10   --validators 4 --policy cohort
	10    10   --validators 4 --policy refusal
	10    10   --validators 4 --policy repeats
	12    10   --validators 7
	3     10   --validators 7 --links
	3     10   --validators 7 --relays
	6     20   --validators 6
	12    20   --validators 5
	70    30   --validators 4 --links
	70    30   --validators 4 --relays
	80    30   --validators 4 --packed
	15    30   --validators 4 --packed --links
	15    30   --validators 4 --packed --relays
	139   30   --validators 4'
readonly kind_weights=('1 --growth' '1 --members' '2 --stalls' '5 --coalition' '4 --standbys' '7')

list_parts() {
	local count chunk_size flags kind_weight weight kind
	echo "${large_parts#$'\n'}"
	while read -r count chunk_size flags; do
		for kind_weight in "${kind_weights[@]}"; do
			read -r weight kind <<<"$kind_weight"
			echo "$((count * weight)) $chunk_size $flags $kind"
		done
	done <<<"${feature_parts#$'\n'}"
	echo "${short_parts#$'\n'}"
}

# list_chunks prints the first seed, the number of seeds and the flags of each process. No two share a seed.
list_chunks() {
	local part_seed=$first_seed count chunk_size flags seed end
	list_parts | while read -r count chunk_size flags; do
		end=$((part_seed + count * (shard_index + 1) / shard_count))
		for ((seed = part_seed + count * shard_index / shard_count; seed < end; seed += chunk_size)); do
			echo "$seed $((end - seed < chunk_size ? end - seed : chunk_size)) $flags"
		done
		part_seed=$((part_seed + count))
	done
}

# run_chunk SEED COUNT FLAG... uses one thread, because threads that share a heap cost a third more.
run_chunk() {
	local output exit_code=0 TIMEFORMAT='%U %S'
	output=$({ time GOMAXPROCS=1 "$SIMULATOR" --seed "$1" --count "$2" "${@:3}"; } 2>&1) || exit_code=$?
	if ((exit_code != 0)); then
		printf 'FAILED with exit code %s: --seed %s --count %s %s\n%s\n' "$exit_code" "$1" "$2" "${*:3}" \
			"$(grep -Ev '^ +[0-9]+  ' <<<"$output")" >&2
	fi
	echo "${*:3},$2,$((exit_code != 0)),$(tail -n 1 <<<"$output" | tr ' ' ,)"
}
export -f run_chunk

list_chunks | LC_ALL=C xargs -L 1 -P "$(nproc)" bash -c 'run_chunk "$@"' bash | awk -F , '
	{
		flag_count = split(substr($1, 3), flags, " --")
		for (i = 1; i <= flag_count; i++) { counts[flags[i]] += $2; seconds[flags[i]] += $4 + $5 }
		count += $2; failed_count += $3; total_seconds += $4 + $5
	}
	END {
		for (flag in counts) printf "--%-20s %6d at %7.3f core-seconds\n", flag, counts[flag], seconds[flag] / counts[flag] | "sort -V"
		close("sort -V")
		printf "%d schedules in %.2f core-hours; %d processes failed\n", count, total_seconds / 3600, failed_count
		exit failed_count > 0
	}'
