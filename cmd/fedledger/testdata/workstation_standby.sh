# A running workstation becomes its hospital's standby gateway, and serves itself and a colleague without the validator.
address=127.0.0.1:$((PORT + 7))
invite() { fedledger gateway invite "$@" --directory north --listen-address 127.0.0.1:0; }
expect_failure 'no enrolled workstation "south-ct"' invite south-ct $address
expect_failure 'expected HOST:PORT' invite north-ct 127.0.0.1
start_invitation() {
  : > invite.log
  fedledger gateway invite north-ct "$1" --directory north --listen-address 127.0.0.1:0 --wait >> invite.log 2>&1 &
  invite_pid=$!
  wait_until grep 'workstation standby' invite.log
  invitation=$(sed -n 's/.*workstation standby //p' invite.log)
}

start_invitation 127.0.0.1:$((PORT + 2))
expect_failure 'needs the port' fedledger workstation standby "$invitation" --directory north-ct
kill $invite_pid
wait $invite_pid || grep 'has not used the invitation' invite.log

start_invitation $address
expect_failure 'is for workstation "north-ct"' fedledger workstation standby "$invitation" --directory north-mri
expect_failure 'workstation standby' fedledger workstation join "$invitation" --directory north-mri
[ ! -e north-mri/standby ]
fedledger workstation standby "$invitation" --directory north-ct
wait $invite_pid
grep 'standby gateway is enrolled' invite.log
fedledger gateway status --directory north-ct/standby --wait-rounds 1
wait_until grep $address north-mri/trust.json

# The standby ends with its agent, even after SIGKILL, and starts with it.
is_standby_down() { ! fedledger gateway status --directory north-ct/standby --timeout 1s; }
kill -KILL "$(cat north-ct.pid)"
wait_until is_standby_down
start_workstation north-ct
fedledger gateway status --directory north-ct/standby --wait

stop_process north
first_round=$(get_field round fedledger gateway status --directory north-ct/standby)
has_new_receipt() {
  fedledger workstation status --directory "$1" | awk -v first="$first_round" '$1 > first && $2 == "finalized"' | grep . > /dev/null
}
for name in north-ct north-mri; do wait_until has_new_receipt $name; done

start_validator north
wait_until_ready north
# Whoever has the workstation holds the standby's key too.
expect_output $address fedledger governance show --directory north --json
fedledger hospital revoke north-ct --directory north --wait
fedledger governance show --directory north --json > overview.json
if grep $address overview.json; then exit 1; fi
mv north-ct/standby removed-standby
wait_until grep 'its directory has been removed' north-ct.log
