# Each restart leaves a table, and deletes the write-ahead log that held its records.
restart_east() { stop_process east && start_validator east && wait_until_ready east; }
restart_east
pause_training
stop_workstations
export_log saved-log --directory north

# find_largest PATTERN prints the path of the largest matching file of east's data directory.
find_largest() { ls -S east/data/$1 | sed -n 1p; }
find_latest() { ls east/data/$1 | sed -n '$p'; }
flip_bit() {
  local offset=$(($(wc -c < "$1") / 2)) value
  value=$(od -An -tu1 -j $offset -N 1 "$1")
  printf "\\$(printf %o $((value ^ 1)))" | dd of="$1" bs=1 seek=$offset conv=notrunc 2> /dev/null
}
truncate_file() { dd if=/dev/null of="$1" bs=1 seek=$(($(wc -c < "$1") / 2)) 2> /dev/null; }
list_data_findings() { { fedledger doctor --directory east || true; } | grep 'stored data'; }
is_refilled() { list_data_findings | grep '^ok' > /dev/null && holds_log east saved-log; }
model_digest=$(get_field model fedledger governance show --directory north)

for damage in flip_bit truncate_file rm; do
  for selector in 'find_latest records/MANIFEST-*' 'find_largest records/*.sst' 'find_latest records/*.log' \
    "find_largest blobs/*$model_digest*" 'find_latest records/marker.manifest*'; do
    [[ $selector != *marker* || $damage == rm ]] || continue # A marker file is empty.
    restart_east
    stop_process east
    $damage "$($selector)"
    expect_output '^(failure|warning)' list_data_findings
    start_validator east
    wait_until is_refilled
    rm -rf east/data/corrupt-records-*
  done
done

# No peer can replace these files. Their damage keeps the validator from starting.
stop_process east
for damage in flip_bit truncate_file; do
  for path in east/keys/*.key east/{genesis.json,first-model.safetensors,data/FORMAT}; do
    cp -p "$path" intact-file
    if [[ $path == *FORMAT ]]; then printf '!' > "$path"; else $damage "$path"; fi
    expect_failure '^failure +(configuration|stored data)' fedledger doctor --directory east
    expect_failure . fedledger validator run --directory east
    mv intact-file "$path"
  done
done
start_validator east
wait_until_ready east

# The scrub finds the same damage while the validator runs, which keeps its process ID.
edit_file east/config.toml "s/^scrub_interval = .*/scrub_interval = '100ms'/"
for step in 'flip_bit find_largest records/*.sst' 'truncate_file find_latest records/MANIFEST-*' \
  'rm find_latest records/*.log' "flip_bit find_largest blobs/*$model_digest*" "rm find_largest blobs/*$model_digest*"; do
  restart_east
  wait_until is_refilled
  warning_count=$(grep -c 'from peers' east.log)
  ${step%% *} "$(${step#* })"
  has_new_warning() { [ "$(grep -c 'from peers' east.log)" -gt "$warning_count" ]; }
  wait_until has_new_warning
  wait_until is_refilled
done
expect_output 'warning.*corrupt-records-1' list_data_findings

# With west stopped, the next round needs east.
stop_process west
apply_change resume
for name in north-mri {north,south,east}-ct; do start_workstation $name; done
fedledger validator status --directory east --wait-rounds 1
