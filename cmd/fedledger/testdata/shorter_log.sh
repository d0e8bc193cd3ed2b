# All validators return to copies that precede the auditor's. The lost rounds had no check-in, so no share key changes,
# and the paused ledger stays a prefix of the auditor's copy.
pause_training
stop_workstations
for name in "${hospitals[@]}"; do stop_process $name; done
for name in "${hospitals[@]}"; do cp -R $name/data $name-data; done
for name in "${hospitals[@]}"; do start_validator $name; done
wait_until_ready "${hospitals[@]}"
apply_change resume
apply_change pause
audit_log

for name in "${hospitals[@]}"; do stop_process $name; done
for name in "${hospitals[@]}"; do rm -r $name/data && mv $name-data $name/data; done
for name in "${hospitals[@]}"; do start_validator $name; done
wait_until_ready "${hospitals[@]}"
expect_sync_verdict 5 'rollback: '
ls log/conflicts/rollback-*/{accepted,refused}
fedledger audit verify log --genesis genesis.json
