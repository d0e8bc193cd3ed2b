# A vote introduces differential privacy for 2 rounds, and another adds 1. West approves neither.
has_reason() { fedledger workstation status --directory "$1" --last 2 | grep -E -e "$2" > /dev/null; }
has_spent() { fedledger validator status --directory north | grep 'has no room' > /dev/null && has_reason north-ct "$1"; }
cat > train.sh << 'END'
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}\0\0\0\077'
END
start_workstation() {
  fedledger workstation run --directory "$1" -- sh -c 'sh train.sh > "$FEDLEDGER_OUTPUT"' >> "$1.log" 2>&1 &
  echo $! > "$1.pid"
}
sh train.sh > small.safetensors
apply_change model small.safetensors
terms=(privacy=differential privacy_unit=workstation clip_norm=1 epsilon=1 rounds=2 noise_survivor_fraction=0.5)
expect_failure 'does not fit 15 bits' fedledger governance propose settings "${terms[@]}" update_bits=15 --directory north
expect_failure 'no budget to accept' fedledger hospital accept-privacy differential --directory west
apply_change settings "${terms[@]}" mask_layer_count=2 investigation_interval=1
expect_output '2 rounds remain. The noise of a round is as large as the steps of 9 workstations' \
  fedledger hospital accept-privacy differential --directory west --wait
for name in {north,south,east,west}-ct; do start_workstation $name; done
wait_until has_spent 'refused .*max_rho=0.030556595 has no room'
expect_output 'epsilon 1 of 1 is spent for each workstation.*without noise since protocol 5: 0' \
  fedledger model history --directory north
expect_output 'privacy: epsilon 1 at delta 1e-05 for each workstation, which excludes 0' audit_log

# The restarted agent keeps its own record, and sets a lower limit than the ledger.
kill "$(cat north-ct.pid)"
wait "$(cat north-ct.pid)" || true
grep '"total_rho":"0.030556594"' north-ct/privacy-budget.json
start_workstation north-ct
edit_file north-mri/config.toml 's/^max_epsilon = .*/max_epsilon = 1.5/'
start_workstation north-mri
id=$(get_field id fedledger governance propose settings epsilon=2 rounds=1 --directory north)
expect_output 'budget +epsilon 1 of 2 is spent .* 1 round remains' fedledger governance show "$id" --directory west
expect_output 'replaces +max_rho="0.030556595"' fedledger governance show "$id" --directory west
approve_proposal "$id" "${voters[@]}"
wait_until grep 'no contribution.*has accepted only max_rho=0.030556595' west-ct.log
wait_until grep 'no contribution.*epsilon 1 of 1.5 is spent' north-mri.log
expect_output 'fedledger_workstation_remaining_rounds\{study="default"\} 0' \
  fedledger workstation status --directory north-mri --metrics
wait_until has_spent 'refused .*max_rho=0.108.* has no room'
expect_output 'privacy: epsilon 2 at delta' audit_log
