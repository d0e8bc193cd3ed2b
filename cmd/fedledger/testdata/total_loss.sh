# A default backup is taken during training, and holds a verifiable log.
expect_output 'ledger in round' fedledger validator backup training.zip --plaintext --directory north
export_log training-log --backup training.zip

pause_training
stop_workstations
round=$(get_field round fedledger validator status --directory north)
for name in "${hospitals[@]}"; do
  fedledger validator backup $name.zip --plaintext --directory $name
  # This equals the default backup of format version 1.
  expect_output 'no ledger' fedledger validator backup $name-keys.zip --plaintext --directory $name --include-data=false
done
export_log saved-log --directory north
is_prefix training-log saved-log

restore_hospital() { rm -r "$1" && fedledger validator restore "$2" --directory "$1"; }
stop_validators() { for name in "${hospitals[@]}"; do stop_process $name; done; }
start_validators() { for name in "${hospitals[@]}"; do start_validator $name; done; }
is_fully_connected() { [ "$(fedledger validator status --directory "$1" --json | grep -c '"connected": true')" = 4 ]; }
expect_lost_ledger() {
  for name in "${hospitals[@]}"; do wait_until is_fully_connected $name; done
  sleep 2
  for name in "${hospitals[@]}"; do [ "$(get_field ready fedledger validator status --directory $name)" = false ]; done
  expect_failure 'holds no ledger' fedledger doctor --directory north
}

# All lose their data directories. A further restart, which finds the stored genesis state, changes nothing.
stop_validators
rm -r {north,south,east,west}/data
start_validators
expect_lost_ledger
stop_validators
start_validators
expect_lost_ledger
expect_failure 'holds no ledger' fedledger validator backup lost.zip --plaintext --directory north

# All restore backups without a ledger.
stop_validators
for name in "${hospitals[@]}"; do expect_output 'waits until a peer' restore_hospital $name $name-keys.zip; done
start_validators
expect_lost_ledger

# One default backup brings the ledger back to all.
stop_process east
restore_hospital east east.zip
start_validator east
for name in "${hospitals[@]}"; do wait_until holds_log $name saved-log; done

# Only the operators of a quorum can begin the ledger again.
stop_validators
for name in "${hospitals[@]}"; do restore_hospital $name $name-keys.zip; done
for name in "${voters[@]}"; do fedledger validator allow-first-start --directory $name; done
start_validators
wait_until_ready "${hospitals[@]}"

# All restore default backups. Training continues, which needs the saved model.
stop_validators
for name in "${hospitals[@]}"; do expect_output "ledger in round" restore_hospital $name $name.zip; done
start_validators
wait_until_ready "${hospitals[@]}"
for name in "${hospitals[@]}"; do
  holds_log $name saved-log
  # Backups hold no share keys. Each validator announces a new one, which can end one round of the paused ledger.
  restored_round=$(get_field round fedledger validator status --directory $name)
  ((restored_round >= round && restored_round <= round + ${#hospitals[@]}))
done
apply_change resume
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1
audit_log
is_prefix saved-log log
