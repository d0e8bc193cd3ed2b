# Starts the validators on a finalized block that the release which stored it cannot execute.
tar -xJf "$ARCHIVE" --no-same-owner
fedledger validator backup north.zip --plaintext --directory north
assign_ports
for name in "${hospitals[@]}"; do start_validator "$name"; done
wait_until_ready "${hospitals[@]}"
voters=(north south east)
apply_change configuration epochs=3
audit_log
[ "$(grep -c -F '"hospital":"clinic","consent":{"study":2,' log/entries.jsonl)" = 2 ]
fedledger audit statement log --genesis genesis.json --study evaluation | grep '^clinic,1,'
