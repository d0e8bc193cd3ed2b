# "If a quorum loses its data": east has neither its data nor a machine, and west has a backup without data.
for study in default lung; do apply_change pause --study $study; done
for name in north south; do fedledger validator backup $name.zip --plaintext --directory $name; done
fedledger validator backup west.zip --plaintext --include-data=false --directory west
stop_validators
for name in "${validators[@]}"; do rm -r $name/data; done
for name in north south west; do fedledger validator restore $name.zip --directory $name; done
run_step 'genesis export' latest.json --directory north
for name in north south west; do
  fedledger genesis install latest.json --directory $name --fingerprint "$(fedledger genesis fingerprint latest.json)"
  start_validator $name
done
wait_until expect_failure '\["east"\] may hold later' fedledger doctor --directory north
HOSPITAL=east
for name in north south west; do wait_until run_step 'validator confirm-loss HOSPITAL...' --directory $name; done
wait_until_ready north south west
start_validators east
for study in default lung; do apply_change resume --study $study; done
