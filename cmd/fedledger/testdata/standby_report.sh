# A member has a standby, and two validators move.
address=127.0.0.1:$((PORT + 7))
fedledger gateway init --directory standby --hospital clinic --address $address --listen-address $address --genesis genesis.json
enable_dashboard standby 23
fedledger gateway enroll standby/standby.json --directory clinic --wait
wait_until has_metric clinic standby_up 0
expect_output 'warning +standby gateway' fedledger doctor --directory clinic
start_gateway standby
wait_until has_metric clinic standby_up 1

index=10
for name in east west; do
  address=127.0.0.1:$((PORT + (index += 1)))
  apply_change address $name $address
  stop_process $name
  edit_file $name/config.toml "s/^listen_address = .*/listen_address = '$address'/"
  start_validator $name
  wait_until_ready $name
done
has_healthy_peers() {
  fedledger doctor --directory "$1" > doctor.txt && grep '4 of 4 validators are reachable; the quorum is 3$' doctor.txt &&
    ! grep -E '^warning +(peers|standby)' doctor.txt
}
for name in standby clinic; do wait_until has_healthy_peers $name; done

# A standby of format 2 has kept a ledger without its models, which is frozen since its upgrade.
stop_process standby
stop_process south
rm -r standby/data
cp -r south/data standby/data
rm -r standby/data/blobs/*
start_validator south
start_gateway standby
address=127.0.0.1:$((PORT + 13))
apply_change address west $address
stop_process west
edit_file west/config.toml "s/^listen_address = .*/listen_address = '$address'/"
start_validator west
wait_until has_healthy_peers standby
expect_output '^ok +stored data' cat doctor.txt
fedledger gateway status --directory standby --wait-rounds 2
stop_process standby
if fedledger doctor --directory standby > doctor.txt; then exit 1; fi
expect_output '^ok +peers +4 of 4' cat doctor.txt
