# Functions for the scripts of storage_test.go.

hospitals=(north south east west)

# Otherwise 'fedledger doctor' would connect to the default port, which any process of the machine may hold.
for name in "${hospitals[@]}"; do edit_file $name/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"; done

# export_log OUTPUT_DIRECTORY OPTION... exports a hospital's own log and verifies it.
export_log() { rm -rf "$1" && fedledger validator export-log "$@" && fedledger audit verify "$1"; }

# is_prefix FIRST SECOND reports that the log in directory SECOND extends the one in FIRST.
is_prefix() { cmp -n "$(wc -c < "$1/entries.jsonl")" "$1/entries.jsonl" "$2/entries.jsonl"; }

# holds_log HOSPITAL DIRECTORY reports that the hospital's own log extends the one in DIRECTORY.
holds_log() { export_log current-log --directory "$1" && is_prefix "$2" current-log; }

# expect_sync_verdict EXIT_CODE PATTERN requires that result of the auditor's sync.
expect_sync_verdict() {
  local output exit_code=0
  output=$(fedledger audit sync log --genesis genesis.json --key-directory auditor 2>&1) || exit_code=$?
  [ $exit_code = "$1" ] && grep -E -e "$2" <<< "$output" || { echo "exit code $exit_code, output: $output"; return 1; }
}

stop_workstations() { for name in north-mri {north,south,east,west}-ct; do stop_process $name; done; }

# pause_training returns once no validator's log can grow any more.
pause_training() {
  apply_change pause
  fedledger governance show 1 --directory west --wait
}
