init_hospital central central 5
fedledger genesis install genesis.json --directory central --fingerprint $fingerprint
start_validator central
apply_change add-hospital central/request.json
wait_until_ready central
voters=(north south east central)
apply_change remove-hospital west
has_no_share_key() { [ -z "$(find "$1/keys" -name 'share-*')" ]; }
wait_until has_no_share_key west

# The removed hospital's own copy reaches the entry that removes it.
holds_removal() { export_log west-log --directory west && [ "$(grep -c '"type":"epoch"' west-log/entries.jsonl)" = 2 ]; }
wait_until holds_removal
audit_log
is_prefix west-log log
expect_output '^west,[1-9]' fedledger audit statement west-log

# It needs no other validator, and gets the same copy from a backup and with its own validator stopped.
stop_workstations
for name in "${voters[@]}"; do stop_process $name; done
holds_log west west-log
stop_process west
holds_log west west-log
expect_failure 'needs --recipient' fedledger validator backup west.zip --directory west
fedledger validator backup west.zip --plaintext --directory west
rm -r west
export_log backup-log --backup west.zip
is_prefix west-log backup-log
