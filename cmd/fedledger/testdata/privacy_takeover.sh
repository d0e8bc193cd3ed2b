# West was founded under exact, and then accepts only a cohort. While its agent is off, the others end the cohort, replace
# the key of west and accept with the new one.
has_reason() { fedledger workstation status --directory "$1" --last 2 | grep -E -e "$2" > /dev/null; }
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
wait_until is_credited west-ct
stop_process west-ct
apply_change settings privacy=cohort norm_limit=4
fedledger hospital accept-privacy cohort --directory west --wait
stop_process west
apply_change settings privacy=exact
init_hospital west-new west 6
fedledger genesis install genesis.json --directory west-new --fingerprint "$fingerprint"
start_validator west-new
apply_change replace-key west-new/request.json
wait_until_ready west-new
enroll_again() { fedledger hospital enroll west.csv --directory west-new 2>&1; }
expect_output 'warning: a new workstation refuses .*accept-privacy exact' enroll_again
fedledger hospital accept-privacy exact --directory west-new --wait
start_workstation west-ct
wait_until has_reason west-ct 'refused .*hospital_key'
stop_process west-ct
rm west-ct/trust.json
mv west-ct/rounds west-ct/former-rounds
start_workstation west-ct
wait_until has_reason west-ct 'refused .*hospital_key'

# An invitation comes from the holder of the new key, so it confirms that key.
apply_change sample-quota west 2000
fedledger hospital invite west-mri --directory west-new --max-sample-count 1000 \
  --listen-address 127.0.0.1:$((PORT + 9)) 2> invitation.txt &
wait_until grep 'workstation join' invitation.txt
fedledger workstation join "$(awk '/workstation join/ { print $4 }' invitation.txt)" --directory west-mri --name west-mri \
  --sample-count 100
if grep warning invitation.txt; then false; fi
fedledger validator status --directory west-new --wait-rounds 2
start_workstation west-mri
wait_until is_credited west-mri
