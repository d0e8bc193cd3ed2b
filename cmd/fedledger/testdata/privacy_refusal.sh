# The founders have chosen a cohort. Three of them end it, and then take over the key of west, which has a standby.
has_reason() { fedledger workstation status --directory "$1" --last 2 | grep -E -e "$2" > /dev/null; }
install_recent_genesis() {
  fedledger genesis export recent.json --directory north
  fedledger genesis install recent.json --directory "$1" --fingerprint "$(fedledger genesis fingerprint recent.json)"
}
expect_output 'cohort +north-mri,north-ct,south-ct,east-ct,west-ct' fedledger genesis show genesis.json
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
wait_until has_reason west-ct 'published, 5 credited'
fedledger workstation init --directory spare --name west-ct --hospital west --genesis ../genesis.json \
  --max-sample-count 1000 > spare.csv
expect_failure 'its key cannot change' fedledger hospital enroll spare.csv --directory west

address=127.0.0.1:$((PORT + 9))
fedledger gateway init --directory standby --hospital west --address $address --listen-address $address --genesis genesis.json
edit_file standby/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"
fedledger gateway run --directory standby >> standby.log 2>&1 &
fedledger gateway enroll standby/standby.json --directory west --wait
fedledger gateway status --directory standby --wait-rounds 1
stop_process west
apply_change settings privacy=exact
wait_until has_reason west-ct 'refused .*accept-privacy exact'
wait_until expect_output 'privacy .*accept-privacy exact' fedledger gateway status --directory standby
wait_until has_reason north-ct 'published, 4 credited'

# A hospital that joins now accepts the current policy, although its genesis file names the cohort.
fedledger hospital init --directory clinic --name clinic --address 127.0.0.1:$((PORT + 7)) --member
edit_file clinic/config.toml "s/^dashboard_address = .*/dashboard_address = ''/"
apply_change add-member clinic/request.json
install_recent_genesis clinic
fedledger gateway run --directory clinic >> clinic.log 2>&1 &
echo $! > clinic.pid
fedledger gateway status --directory clinic --wait
add_workstation clinic ct
fedledger hospital enroll clinic.csv --directory clinic --wait 2> enroll.txt
grep 'by joining, the hospital accepts privacy=exact' enroll.txt
start_workstation clinic-ct
wait_until is_credited clinic-ct

# So does one that is admitted again, beside the revoked workstations of its earlier membership.
for name in clinic-ct clinic; do stop_process $name; done
apply_change remove-hospital clinic
init_hospital clinic-new clinic 8 --member
apply_change add-member clinic-new/request.json
install_recent_genesis clinic-new
fedledger gateway run --directory clinic-new >> clinic-new.log 2>&1 &
fedledger gateway status --directory clinic-new --wait
rm clinic.csv
add_workstation clinic mri
fedledger hospital enroll clinic.csv --directory clinic-new --wait 2> enroll.txt
grep 'by joining, the hospital accepts privacy=exact' enroll.txt
start_workstation clinic-mri
wait_until is_credited clinic-mri

init_hospital west-new west 6
install_recent_genesis west-new
start_validator west-new
apply_change replace-key west-new/request.json
wait_until_ready west-new
fedledger hospital accept-privacy exact --directory west-new --wait
stop_process west-ct
start_workstation west-ct
wait_until has_reason west-ct 'refused .*hospital_key'
key=$(fedledger workstation status --directory west-ct --last 2 | sed -n -E 's/.* by key ([^,]*),.*/\1/p' | tail -n 1)
stop_process west-ct
edit_file west-ct/config.toml "s/^hospital_key = .*/hospital_key = '$key'/"
start_workstation west-ct
wait_until is_credited west-ct
audit_log
