apply_change sample-quota north 10000
fedledger hospital invite --directory north --listen-address 127.0.0.1:0 --max-sample-count 1000 north-{pet,xray,echo} \
  > invite.log 2>&1 &
invite_pid=$!
wait_until grep 'workstation join' invite.log
invitation=$(sed -n 's/.*workstation join //p' invite.log)
join_as() { fedledger workstation join "$invitation" --name "$1" --directory "$2" --sample-count 100; }

# The invitation does not replace a key that was enrolled after it began.
rm north.csv
add_workstation north pet
fedledger hospital enroll north.csv --directory north
expect_failure 'enrolled with another key' join_as north-pet other

# The validator closes the command's idle connection after 15 minutes, or when it restarts.
stop_process north
start_validator north
wait_until_ready north
join_as north-xray north-xray
expect_failure 'sample_count is 100' fedledger workstation join "$invitation" --name north-xray --directory north-xray \
  --sample-count 200

# The holder of a revoked key does not get its name back.
fedledger hospital revoke north-xray --directory north
expect_failure 'enrolled with another key' join_as north-xray other
expect_failure 'has been revoked' join_as north-xray north-xray
join_as north-echo north-echo
wait $invite_pid
grep '2 workstations are enrolled.*"north-xray"' invite.log
