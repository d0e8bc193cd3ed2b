# Every founder changes its address or key, so that no line of the genesis file leads to a validator.
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
wait_until is_credited north-mri
fedledger validator backup west.zip --plaintext --directory west
stop_process north-mri
kill -STOP "$(cat west-ct.pid)"

move_validator() {
  local address=127.0.0.1:$((PORT + $2))
  apply_change address "$1" "$address"
  stop_process "$1"
  edit_file "$1/config.toml" "s/^listen_address = .*/listen_address = '$address'/"
  start_validator "$1"
  wait_until_ready "$1"
}
move_validator north 7

# The new key takes over the old one's port.
init_hospital south-new south 2
fedledger genesis install genesis.json --directory south-new --fingerprint $fingerprint
voters=(north east west)
apply_change replace-key south-new/request.json
stop_process south
start_validator south-new
wait_until_ready south-new

# This workstation has missed an address and an epoch.
kill -CONT "$(cat west-ct.pid)"
first_round=$(get_field round fedledger governance show --directory north)
has_new_receipt() { fedledger workstation status --directory "$1" | awk -v first="$first_round" '$1 >= first && $2 == "finalized"' | grep . > /dev/null; }
wait_until has_new_receipt west-ct

move_validator east 8
move_validator west 9
peer=$(fedledger governance show --directory north | awk '$1 == "north" { print $4 }')

init_hospital central central 5
fedledger genesis export current.json --directory north
current_fingerprint=$(get_field fingerprint fedledger genesis export other.json --directory east)
expect_failure 'has fingerprint' fedledger genesis install genesis.json --directory central --fingerprint $current_fingerprint
expect_failure 'has fingerprint' fedledger genesis install current.json --directory central --fingerprint $fingerprint
fedledger genesis install current.json --directory central --fingerprint $current_fingerprint --bootstrap-peer "$peer"
# An older file does not take the trust back.
fedledger genesis install genesis.json --directory central --fingerprint $fingerprint
expect_output $current_fingerprint fedledger genesis export other.json --directory central
start_validator central
apply_change add-hospital central/request.json
fedledger validator status --directory central --wait-rounds 1

# A validator with an empty disk and a workstation that restarts know only the genesis file.
stop_process west
rm -r west
fedledger validator restore west.zip --directory west
edit_file west/config.toml "s/^listen_address = .*/listen_address = '127.0.0.1:$((PORT + 9))'/; s/^bootstrap_peer = .*/bootstrap_peer = '$peer'/"
start_validator west
fedledger validator status --directory west --wait-rounds 1
edit_file north-mri/config.toml "s/^bootstrap_peer = .*/bootstrap_peer = '$peer'/"
start_workstation north-mri
wait_until has_new_receipt north-mri

# All validators are killed right after the vote that removes one of them.
id=$(get_field id fedledger governance propose remove-hospital east --directory north)
for name in south-new west central; do fedledger governance approve "$id" --directory $name; done
for name in north south-new east west central; do kill -KILL "$(cat $name.pid)"; done
for name in north south-new east west central; do
  wait "$(cat $name.pid)" || true
  start_validator $name
done
fedledger governance show "$id" --directory north --wait
stop_process east
fedledger validator status --directory west --wait-rounds 1
audit_log --validator "$peer"
expect_output 'signed in epoch 4' fedledger audit verify log --genesis genesis.json

# A workstation that joins by invitation learns the current address with it. Here a revoked name gets a new key.
stop_process north-mri
fedledger hospital revoke north-mri --directory north
fedledger hospital invite north-mri --max-sample-count 1000 --listen-address 127.0.0.1:$((PORT + 10)) \
  --directory north > invite.log 2>&1 &
wait_until grep -s 'fedledger' invite.log
FEDLEDGER_INVITATION=$(sed -n 's/.*workstation join //p' invite.log) \
  fedledger workstation join --directory joined --name north-mri --sample-count 100
start_workstation joined
wait_until has_new_receipt joined
