# Upgrades the running consortium of found.sh, one hospital at a time.
binary=fedledger
upgrade_hospital() {
  stop_process "$1"
  stop_process "$1-ct"
  start_validator "$1"
  start_workstation "$1-ct"
}

upgrade_hospital north
wait_until grep 'hospital=west peer_protocol=1 own_protocol=2' north.log
expect_failure '"west" .* protocol fedledger/1, expected fedledger/2' fedledger doctor --directory north
"$VERSION_1_BINARY" validator status --directory west --wait-rounds 4
upgrade_hospital south
upgrade_hospital east
wait_for_credit north south east
upgrade_hospital west
wait_for_credit "${hospitals[@]}"
for name in "${hospitals[@]}"; do stop_process $name-ct; done
audit_log
check_receipts
stop_process west
expect_failure 'format version "2", expected "1"' "$VERSION_1_BINARY" validator run --directory west
