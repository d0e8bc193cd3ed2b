# The backups are older than a move, and then older than a change of validators.
pause_training
stop_workstations
for name in "${hospitals[@]}"; do fedledger validator backup $name.zip --plaintext --directory $name; done
restore_data() { stop_process "$1" && rm -r "$1"/{data,config.toml} && fedledger validator restore "$1.zip" --directory "$1"; }

# West moves, and alone keeps its data.
address=127.0.0.1:$((PORT + 7))
apply_change address west $address
fedledger governance show 2 --directory west --wait
stop_process west
edit_file west/config.toml "s/^listen_address = .*/listen_address = '$address'/"
start_validator west
wait_until_ready west
peer=$(fedledger governance show --directory west | awk '$1 == "west" { print $4 }')
export_log saved-log --directory west
for name in "${voters[@]}"; do restore_data $name; done
for name in "${voters[@]}"; do start_validator $name; done
for name in "${voters[@]}"; do wait_until expect_failure '\["west"\] may hold later' fedledger doctor --directory $name; done
for name in "${voters[@]}"; do
  stop_process $name
  edit_file $name/config.toml "s/^bootstrap_peer = .*/bootstrap_peer = '$peer'/"
  start_validator $name
done
wait_until_ready "${hospitals[@]}"
for name in "${voters[@]}"; do wait_until holds_log $name saved-log; done

# A hospital is added, which only trust.json remembers after all have lost their data.
init_hospital central central 5
apply_change add-hospital central/request.json
for name in "${hospitals[@]}"; do wait_until test -f $name/trust.json; done
for name in "${hospitals[@]}"; do restore_data $name; done
for name in "${hospitals[@]}"; do start_validator $name; done
wait_until expect_failure 'data is of epoch 1, .* epoch 2' fedledger doctor --directory north
expect_failure 'no ledger of the latest epoch' fedledger validator confirm-loss west --directory north
for name in "${hospitals[@]}"; do
  stop_process $name
  mv $name $name-lost
  fedledger validator restore $name.zip --directory $name
done
for name in "${hospitals[@]}"; do start_validator $name; done
wait_until_ready "${hospitals[@]}"
apply_change resume
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1
audit_log
