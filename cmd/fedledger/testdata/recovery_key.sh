# The steps of docs/hospital.md give a validator that starts with the service's key.
init_hospital clinic clinic 5 --member
apply_change add-member clinic/request.json # The ledger needs a block.
wait_until_ready east
stop_process east
mv east validator
mkdir secrets
run_documented_steps
fedledger validator verify --directory restored
start_validator restored
wait_until_ready restored
stop_process restored

# After a restore with only the recovery key, each command names the remaining step.
FEDLEDGER_ENCRYPTION_KEY_FILE=recovery.key fedledger validator restore backup.age --directory recovered 2> note.txt
grep 'fedledger encryption apply' note.txt
expect_failure 'Encrypt keys and backups' fedledger validator run --directory recovered
expect_failure 'fedledger encryption apply' fedledger doctor --json --directory recovered
for key_path in '' absent.key; do
  FEDLEDGER_ENCRYPTION_KEY_FILE=$key_path expect_failure "service's key file" fedledger doctor --json --directory recovered
done
cat secrets/fedledger.key recovery.key > both.key
FEDLEDGER_ENCRYPTION_KEY_FILE=both.key fedledger encryption apply --directory recovered
fedledger validator verify --directory recovered
