# A hospital sets up a standby gateway while its workstations run, and loses its validator.
address=127.0.0.1:$((PORT + 7))
init_standby() {
  fedledger gateway init --directory "$1" --hospital north --address $address --listen-address $address --genesis genesis.json
}
expect_failure "holds a validator's keys" init_standby north
init_standby standby
edit_file standby/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"
# An operator may move the enrollment file to the validator instead of copying it.
mv standby/standby.json .
fedledger gateway run --directory standby >> standby.log 2>&1 &
echo $! > standby.pid
is_light_gateway() { fedledger gateway status --directory standby --json | grep light_gateway > /dev/null; }
wait_until is_light_gateway
mv standby.json standby
wait_until expect_failure 'has not seen its enrollment' fedledger doctor --directory standby

expect_failure 'is not the standby.json' fedledger gateway enroll north/request.json --directory north
expect_failure 'is not for hospital "south"' fedledger gateway enroll standby/standby.json --directory south
expect_output 'standby gateway is enrolled' fedledger gateway enroll standby/standby.json --directory north --wait
fedledger gateway status --directory standby --wait-rounds 1
has_finding() { { fedledger doctor --directory "$1" || true; } | grep "$2" > /dev/null; }
wait_until has_finding standby 'that of "north" is ready'
wait_until has_finding north '4 of 4 validators hear it'
wait_until grep $address north-mri/trust.json

# The agent restarts while the validator is down.
stop_process north-mri
stop_process north
first_round=$(get_field round fedledger gateway status --directory standby)
start_workstation north-mri
has_new_receipt() {
  fedledger workstation status --directory north-mri | awk -v first="$first_round" '$1 > first && $2 == "finalized"' | grep . > /dev/null
}
wait_until has_new_receipt

start_validator north
wait_until_ready north
expect_output 'standby gateway is revoked' fedledger gateway revoke --directory north --wait
wait_until has_finding standby 'does not know this identity key'
stop_process standby
export_log log --directory north
[ "$(grep -c '"type":"standby"' log/entries.jsonl)" = 2 ]
