# Upgrades the running consortium of found.sh by the steps of CHANGELOG.md, one hospital at a time. The old version
# loses its quorum in the phase $PHASE.
binary=fedledger
upgrade_stopped_hospital() {
  local backup_flag=--plaintext
  ((old_version >= 3)) || backup_flag=--include-data
  "$OLD_BINARY" validator backup "$1.zip" --directory "$1" $backup_flag
  start_validator "$1"
  stop_process "$1-ct"
  start_workstation "$1-ct"
}

stop_process north
upgrade_stopped_hospital north
wait_until grep "hospital=west peer_protocol=$old_version own_protocol=6" north.log
expect_failure "\"west\" .* protocol fedledger/$old_version, expected fedledger/6" fedledger doctor --directory north
"$OLD_BINARY" validator status --directory west --wait-rounds 4
"$OLD_BINARY" audit sync log --genesis genesis.json --key-directory auditor
# This agent has no record of the interrupted round, and could start it although no other does.
stop_process north-ct

# A round ends at once if all have submitted, so the submit phase is held open after the receipt of south.
if [ "$PHASE" = submit ]; then
  touch east-ct.blocked
  wait_until has_pending_receipt south-ct
else
  grep -m 1 "block executed.* phase=$PHASE " < <(tail -n 0 -f south.log)
fi
stop_process south
rm -f east-ct.blocked
upgrade_stopped_hospital south
stop_process east
upgrade_stopped_hospital east
((old_version >= 5)) || choose_policy
wait_until grep 'round ended.* reason="[0-9]* workstations checked in' north.log
start_workstation north-ct
wait_for_credit north south east
stop_process west
upgrade_stopped_hospital west
((old_version >= 5)) || accept_policy west
wait_for_credit "${hospitals[@]}"
fedledger doctor --directory north
for name in "${hospitals[@]}"; do stop_process $name-ct; done
audit_log
check_receipts
grep -B 1 -A 2 '"type":"upgrade"' log/entries.jsonl
[ -z "$(find . -path '*-ct/updates/*' -type f)" ]
stop_process west
expect_failure "format version \"6\", expected \"$old_version\"" "$OLD_BINARY" validator run --directory west
