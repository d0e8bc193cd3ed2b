# All validators return to older backups, beside agents, a standby, a member and an auditor that have seen later rounds.
start_gateway() { fedledger gateway run --directory "$1" >> "$1.log" 2>&1 & echo $! > "$1.pid"; }
gateways=(standby clinic)
workstations=(north-mri {north,south,east,west,clinic}-ct)
address=127.0.0.1:$((PORT + 7))
fedledger gateway init --directory standby --hospital north --address $address --listen-address $address --genesis genesis.json
edit_file standby/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"
fedledger gateway enroll standby/standby.json --directory north
add_workstation clinic ct
init_hospital clinic clinic 8 --member
fedledger genesis install genesis.json --directory clinic --fingerprint $fingerprint
apply_change add-member clinic/request.json
for name in "${gateways[@]}"; do start_gateway $name; done
wait_until_ready "${gateways[@]}"
fedledger hospital enroll clinic.csv --directory clinic --wait
start_workstation clinic-ct

apply_change pause
for name in "${hospitals[@]}"; do fedledger validator backup $name.zip --plaintext --directory $name; done
backup_round=$(get_field round fedledger validator status --directory north)
apply_change resume
has_later_receipt() {
  fedledger workstation status --directory "$1" | awk -v round="$backup_round" '$1 > round + 4 && $2 == "finalized"' | grep . > /dev/null
}
for name in "${workstations[@]}"; do wait_until has_later_receipt $name; done
audit_log

# West is down, and might hold everything, so the others wait. Nobody reports a loss yet.
for name in "${hospitals[@]}"; do stop_process $name && rm -r $name/data; done
for name in "${hospitals[@]}"; do fedledger validator restore $name.zip --directory $name; done
for name in "${voters[@]}"; do start_validator $name; done
wait_until expect_failure '\["west"\] may hold later' fedledger doctor --directory north
expect_failure 'timeout' fedledger validator status --directory north --wait --timeout 2s
[ -z "$(find . -name conflict.json)" ]
expect_sync_verdict 1 'no validator served the log'

start_validator west
wait_until_ready "${hospitals[@]}"
for name in "${gateways[@]}" "${workstations[@]}"; do wait_until grep -sq '"own_checkpoint": *"[^"]' $name/conflict.json; done
# The new share keys end the round of the backups, so the restored log diverges from the auditor's copy.
has_later_round() { (($(get_field round fedledger validator status --directory "$1") > backup_round)); }
for name in "${hospitals[@]}"; do wait_until has_later_round $name; done
expect_sync_verdict 6 'fork: .* neither extends the other'
# The documented loop of confirmations ends also at a validator that has rejoined.
expect_output 'nothing was confirmed' fedledger validator confirm-loss west --directory north

# These are steps 5 and 6 of docs/recovery.md.
for name in "${gateways[@]}"; do
  expect_failure 'lacks the certified round' fedledger doctor --directory $name
  stop_process $name
  # The test runner fails on any other error in a log.
  edit_file $name.log '/ERROR.*two certified histories/d'
  mkdir $name/lost
  mv $name/{conflict.json,data} $name/lost
  start_gateway $name
done
for name in "${workstations[@]}"; do
  if wait "$(cat $name.pid)"; then false; fi
  mkdir $name/lost
  mv $name/{conflict.json,trust.json,rounds} $name/lost
  start_workstation $name
done
apply_change resume
for name in "${workstations[@]}"; do wait_until has_later_receipt $name; done
wait_until_ready "${gateways[@]}"
mv log lost-log
audit_log
