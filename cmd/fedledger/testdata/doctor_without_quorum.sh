# Without a quorum, doctor probes the current validators at their current addresses.
init_hospital central central 5
fedledger genesis install genesis.json --directory central --fingerprint $fingerprint
start_validator central
apply_change add-hospital central/request.json
wait_until_ready central
voters=(north south east central)
# A move starts no epoch.
apply_change address west 127.0.0.1:$((PORT + 7))
log_size=$(get_field log_size fedledger validator status --directory north)
is_move_certified() { [ "$(get_field checkpoint_size fedledger validator status --directory north)" -ge "$log_size" ]; }
wait_until is_move_certified

for name in central west north; do stop_process $name; done
expect_current_peers() {
  if fedledger doctor --directory north > doctor.log; then exit 1; fi
  expect_output '^failure +peers +3 of 5 validators' cat doctor.log
  expect_output '^warning +peers +"central"' cat doctor.log
  expect_output "^warning +peers +\"west\" at 127.0.0.1:$((PORT + 7))" cat doctor.log
}
expect_current_peers

edit_file north/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"
start_validator north
is_answering() { [ "$(get_field hospital fedledger validator status --directory north)" = north ]; }
wait_until is_answering
expect_current_peers
