# A clinic joins a running consortium by docs/members.md, earns credit, and is promoted.
HOSPITAL=clinic HOST=127.0.0.1 PORT=$((PORT + 7)) run_init_step
edit_file gateway/config.toml "s/^listen_address = .*/listen_address = '127.0.0.1:$((PORT + 7))'/"
edit_file gateway/config.toml "s/127.0.0.1:7480/127.0.0.1:$((PORT + 8))/"
expect_failure 'only add-member' fedledger governance propose add-hospital gateway/request.json --directory north
apply_change add-member gateway/request.json
fedledger genesis export genesis.json --directory north
FINGERPRINT=$(fedledger genesis fingerprint genesis.json) run_install_step
expect_failure 'Start it: fedledger gateway run' fedledger doctor --directory gateway
fedledger() { exec fedledger "$@"; }
run_start_step >> gateway.log 2>&1 &
echo $! > gateway.pid
unset -f fedledger

add_workstation clinic ct
cp clinic.csv workstations.csv
run_enroll_step
start_workstation clinic-ct
wait_until is_credited clinic-ct
for directory in gateway north; do
  fedledger doctor --directory $directory > doctor.log
  grep '4 of 4 validators are reachable' doctor.log
  if grep -E '^warning +peers' doctor.log; then exit 1; fi
done
expect_output '^clinic,[1-9]' run_export_step
expect_output 'quorum +3 of 4' fedledger governance show --directory gateway
expect_failure 'only hospitals with a validator' fedledger governance propose pause --directory gateway
expect_failure 'has no workstation "north-ct"' fedledger hospital revoke north-ct --directory gateway

fedledger hospital invite --directory gateway --listen-address 127.0.0.1:$((PORT + 9)) --max-sample-count 500 \
  clinic-mri > invite.log 2>&1 &
wait_until grep 'workstation join' invite.log
fedledger workstation join "$(sed -n 's/.*workstation join //p' invite.log)" --directory clinic-mri --name clinic-mri \
  --sample-count 100
start_workstation clinic-mri
wait_until is_credited clinic-mri

# The validator takes over the gateway's address, and the workstations find it without a change.
stop_process gateway
init_hospital clinic clinic 7
fedledger genesis install genesis.json --directory clinic --fingerprint "$(fedledger genesis fingerprint genesis.json)"
start_validator clinic
apply_change promote-member clinic/request.json
wait_until_ready clinic
first_round=$(get_field round fedledger validator status --directory clinic)
has_new_receipt() {
  fedledger workstation status --directory clinic-ct | awk -v first="$first_round" '$1 > first && $2 == "finalized"' | grep . > /dev/null
}
wait_until has_new_receipt
expect_output 'quorum +4 of 5' fedledger governance show --directory clinic
