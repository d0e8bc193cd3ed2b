# A vote introduces a cohort and ends it again. West approves neither, and the member clinic has no vote.
has_reason() { fedledger workstation status --directory "$1" --last 2 | grep -E -e "$2" > /dev/null; }
wait_for_rounds() { fedledger validator status --directory north --wait-rounds 2 > /dev/null; }
expect_output 'privacy +exact: ' fedledger genesis show genesis.json
expect_failure 'noise_ratio no longer exists' fedledger governance propose settings noise_ratio=0 --directory north
expect_failure 'requires norm_limit' fedledger governance propose settings privacy=cohort --directory north

fedledger hospital init --directory clinic --name clinic --address 127.0.0.1:$((PORT + 7)) --member
edit_file clinic/config.toml "s/127.0.0.1:7480/127.0.0.1:$((PORT + 8))/"
apply_change add-member clinic/request.json
fedledger genesis install genesis.json --directory clinic --fingerprint "$(fedledger genesis fingerprint genesis.json)"
fedledger gateway run --directory clinic >> clinic.log 2>&1 &
fedledger gateway status --directory clinic --wait
add_workstation clinic ct
fedledger hospital enroll clinic.csv --directory clinic --wait

# The trainer of a workstation sends the value 2^31 while the file NAME.large exists.
cat > train.sh << 'END'
sleep 0.2
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
if [ -e "$1.large" ]; then printf '\0\0\0\117'; else head -c 3 /dev/urandom && printf '\077'; fi
END
start_workstation() {
  fedledger workstation run --directory "$1" -- sh -c 'sh train.sh "$0" > "$FEDLEDGER_OUTPUT"' "$1" >> "$1.log" 2>&1 &
  echo $! > "$1.pid"
}
sh train.sh none > small.safetensors
apply_change model small.safetensors
edit_file north-mri/config.toml "s/^allowed_privacy = .*/allowed_privacy = ['cohort']/"
for name in north-mri {north,south,east,west,clinic}-ct; do start_workstation $name; done
wait_until has_reason north-mri 'refused .*allowed_privacy'

apply_change settings privacy=cohort norm_limit=4 > proposal.txt
grep 'cohort=north-mri,north-ct,south-ct,east-ct,west-ct,clinic-ct' proposal.txt
wait_for_rounds
wait_until has_reason north-mri 'published, 6 credited'
touch east-ct.large
wait_until has_reason east-ct 'refused .*allows no clipping'
wait_until grep "5 of the cohort's 6 workstations were credited.* is east-ct" north.log
rm east-ct.large

for name in west clinic; do
  expect_output 'the cohort is north-mri,' fedledger hospital accept-privacy cohort --directory $name --wait
done
expect_output 'warning .*"west-ct"\] leave the cohort' fedledger governance propose settings \
  cohort=north-mri,north-ct,south-ct,east-ct,clinic-ct --directory west
apply_change settings privacy=exact > proposal.txt
grep 'warning .*lose its protection' proposal.txt
first_round=$(get_field round fedledger governance show --directory north)
wait_for_rounds
expect_output 'not accepted by +\["west" "clinic"\]' fedledger governance show --directory north
for name in west clinic; do
  wait_until has_reason $name-ct 'refused .*accept-privacy exact'
  grep 'no contribution.*accept-privacy exact' $name-ct.log > /dev/null
  expect_output 'privacy .*accept-privacy exact' fedledger validator status --directory $name
  expect_failure 'privacy .*accept-privacy exact' fedledger doctor --directory $name
done
id=$(get_field id fedledger governance propose settings privacy=exact retained_rounds=32 --directory north)
expect_output 'warning +by approving, this hospital accepts privacy=exact' fedledger governance show "$id" --directory west
if fedledger governance show "$id" --directory south | grep warning; then exit 1; fi
audit_log
if awk -F '[:,]' -v first="$first_round" '/"contribution".*(west|clinic)-ct/ && $4 >= first' log/entries.jsonl | grep .; then
  exit 1
fi

for name in west clinic; do
  fedledger hospital accept-privacy exact --directory $name --wait
  wait_until is_credited $name-ct
done
audit_log
[ "$(grep -c '"type":"acceptance"' log/entries.jsonl)" -eq 10 ]
