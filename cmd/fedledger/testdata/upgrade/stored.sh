# Opens what record.sh stored. The first quorum needs west, which is restored from a backup that is rounds behind.
tar -xzf "$ARCHIVE" --no-same-owner
cp log/entries.jsonl old-entries.jsonl
fedledger audit verify log
fedledger validator restore west.zip --directory west
assign_ports
for name in north south west; do start_validator $name; done
wait_until_ready north south west
[ "$(cat north/data/FORMAT east/data/FORMAT)" = $'6\n1' ]
audit_log
cmp -n "$(wc -c < old-entries.jsonl)" old-entries.jsonl log/entries.jsonl
grep -A 1 '"type":"upgrade"' log/entries.jsonl | grep '"outcome":"failed","contribution_count":2,"dropout_count":1,'
check_receipts

# East upgrades late, and west starts again from its backup without data.
start_validator east
wait_until_ready east
stop_process west
rm -r west
fedledger validator restore west-keys.zip --directory west
assign_ports
start_validator west
for name in "${hospitals[@]}"; do start_workstation $name-ct; done
choose_policy
accept_policy west
wait_for_credit "${hospitals[@]}"
audit_log
