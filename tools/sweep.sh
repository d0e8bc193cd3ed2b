#!/usr/bin/env bash
# Usage: sweep.sh SHARD_INDEX SHARD_COUNT
# Runs one shard of 200,000 simulated schedules on all cores, and exits 1 if any fails (docs/testing.md).
set -euo pipefail

export SIMULATOR=${SIMULATOR:-$(dirname "$0")/../bin/fedledger-simulate}
if ! [[ $# == 2 && "$1 $2" =~ ^(0|[1-9][0-9]*)\ [1-9][0-9]*$ && $1 -lt $2 && -x $SIMULATOR ]]; then
	echo "expected SHARD_INDEX from 0 to SHARD_COUNT - 1, SHARD_COUNT, and $SIMULATOR from 'make simulator'" >&2
	exit 2
fi
readonly shard_index=$1 shard_count=$2

# Each line has the number of schedules, the number for one process, and the flags. The longest processes start first.
# Over half of the schedules have at least 7 validators and --coalition, and so at least 3 rounds.
readonly parts='
	10     1    --validators 60
	10     1    --validators 60 --short
	80     2    --validators 22 --coalition
	1500   10   --validators 16 --coalition
	6000   20   --validators 10 --coalition
	1000   10   --validators 4 --growth
	1500   10   --validators 7 --coalition --investigations
	1000   20   --validators 7 --coalition --links
	90000  50   --validators 7 --coalition
	1000   30   --validators 4 --investigations
	400    20   --validators 4 --investigations --standbys --links
	1000   30   --validators 7 --standbys
	500    30   --validators 7 --stalls
	2000   50   --validators 7
	10000  100  --validators 4 --coalition
	3000   100  --validators 6 --coalition
	5000   100  --validators 4 --standbys
	2000   100  --validators 4 --stalls
	2000   100  --validators 4 --links
	3000   100  --validators 5
	9000   100  --validators 4
	57000  200  --validators 4 --short
	1600   50   --validators 4 --members
	200    10   --validators 4 --members --packed
	1000   30   --validators 7 --members'

# list_chunks prints the first seed, the number of seeds and the flags of each process. No two share a seed.
list_chunks() {
	local first_seed=1 count chunk_size flags seed end
	while read -r count chunk_size flags; do
		end=$((first_seed + count * (shard_index + 1) / shard_count))
		for ((seed = first_seed + count * shard_index / shard_count; seed < end; seed += chunk_size)); do
			echo "$seed $((end - seed < chunk_size ? end - seed : chunk_size)) $flags"
		done
		first_seed=$((first_seed + count))
	done <<<"${parts#$'\n'}"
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
	{ counts[$1] += $2; seconds[$1] += $4 + $5; count += $2; failed_count += $3; total_seconds += $4 + $5 }
	END {
		for (flags in counts) printf "%7d at %7.3f core-seconds: %s\n", counts[flags], seconds[flags] / counts[flags], flags
		printf "%d schedules in %.2f core-hours; %d processes failed\n", count, total_seconds / 3600, failed_count
		exit failed_count > 0
	}'
