# A share key survives the loss of one data directory, and no loss of a round that has used it.
for name in "${hospitals[@]}"; do
  fedledger validator backup $name-keys.zip --plaintext --directory $name --include-data=false
done
pause_training
fedledger validator backup east.zip --plaintext --directory east
apply_change resume
fedledger validator status --directory east --wait-rounds 2
apply_change pause
stop_workstations
# print_share_keys HOSPITAL prints the public keys.
print_share_keys() { awk '{ print $4 }' "$1"/keys/share-*.key; }
save_share_keys() { for name in "${hospitals[@]}"; do print_share_keys $name > $name.public; done; }
has_only_new_key() { local keys; keys=$(print_share_keys "$1") && [ -n "$keys" ] && ! grep -Ff "$1.public" <<< "$keys"; }
has_lost_ledger() { [ "$(get_field lost_ledger fedledger validator status --directory "$1")" = true ]; }
wipe_validator() { stop_process "$1" && rm -r "$1/data"; }

save_share_keys
for name in "${hospitals[@]}"; do
  wipe_validator $name
  start_validator $name
  wait_until_ready $name
  print_share_keys $name | cmp - $name.public
done

# A supervisor restarts the emptied validators before their operators restore, so the data directories are not empty.
for name in "${hospitals[@]}"; do wipe_validator $name; done
for name in north south; do
  start_validator $name
  wait_until has_lost_ledger $name
done
for name in north south; do
  stop_process $name
  fedledger validator restore $name-keys.zip --directory $name
done
fedledger validator restore east.zip --directory east
for name in "${hospitals[@]}"; do start_validator $name; done
wait_until_ready "${hospitals[@]}"
for name in "${hospitals[@]}"; do wait_until has_only_new_key $name; done

apply_change resume
for name in north-mri {north,south,east,west}-ct; do
  rm -rf $name/{rounds,trust.json}
  start_workstation $name
done
fedledger validator status --directory north --wait-rounds 1
apply_change pause
stop_workstations

# The ledger begins again, and so repeats the numbers of its rounds.
save_share_keys
for name in "${hospitals[@]}"; do
  wipe_validator $name
  fedledger validator allow-first-start --directory $name
done
for name in "${hospitals[@]}"; do start_validator $name; done
for name in "${hospitals[@]}"; do wait_until has_only_new_key $name; done
