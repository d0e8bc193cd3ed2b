# Three of four hospitals restore old backups and run on. A stock witness has seen the log that they discard.

# expect_exit CODE PATTERN COMMAND... requires that exit code, and output that matches PATTERN.
expect_exit() {
  local output code=0
  output=$("${@:3}" 2>&1) || code=$?
  [ $code = "$1" ] && grep -E -e "$2" <<< "$output" || { echo "exit code is $code, output is: $output"; return 1; }
}

witness_address=127.0.0.1:$((PORT + 9))
start_witness() {
  "$LITEWITNESS" -name regulator.example/witness -db witness.db -listen $witness_address \
    -ssh-agent "$agent_socket" -key "$agent_key" > witness.log 2>&1 &
  witness_pid=$!
  wait_until bash -c ": 2> /dev/null < /dev/tcp/${witness_address/://}"
}
sync_log() { fedledger audit sync --key-directory auditor "$@"; }
submit_log() { fedledger audit witness --key-directory auditor --witness-policy policy.txt "$1"; }
witness_options=(--witness-policy policy.txt --witnessed regulator-log/witnessed.json)

start_witness
cat > policy.txt << END
witness regulator $(sed -n -E 's/.*vkeys?="?([^" ]*).*/\1/p' witness.log) http://$witness_address
quorum regulator
END
sync_log regulator-log
expect_exit 1 'audit log-key' submit_log regulator-log
read -r origin log_key < <(fedledger audit log-key --key-directory auditor)
"$(dirname "$LITEWITNESS")/witnessctl" add-log -db witness.db -origin "$origin"
"$(dirname "$LITEWITNESS")/witnessctl" add-key -db witness.db -origin "$origin" -key "$log_key"
submit_log regulator-log

# Backups hold no share keys. A round in progress in three of them would have to wait for its recovery timeout.
pause_training
for name in "${voters[@]}"; do fedledger validator backup $name.zip --plaintext --directory $name; done
apply_change resume

# Rounds go on while the witness is down.
kill -KILL $witness_pid
wait $witness_pid || true
fedledger audit compress regulator-log
fedledger validator status --directory north --wait-rounds 3
stop_workstations
sync_log regulator-log
expect_exit 1 'too few witnesses' submit_log regulator-log
start_witness
expect_exit 0 'cosigned by regulator' submit_log regulator-log
expect_exit 0 'witnessed: the first ([0-9]+) of \1 entries' fedledger audit verify regulator-log "${witness_options[@]}"
cp "$(grep -l '"entry"' ./*-ct/rounds/*.json | sort -t / -k 4 | tail -n 1)" receipt.json
expect_exit 0 'in the log' fedledger audit receipt receipt.json regulator-log

# The quorum discards those rounds, together with every local trace of them. West stays offline.
for name in "${hospitals[@]}"; do stop_process $name; done
for name in "${voters[@]}"; do
  rm -r $name
  fedledger validator restore $name.zip --directory $name
  start_validator $name
  wait_until fedledger validator confirm-loss west --directory $name
done
wait_until_ready "${voters[@]}"
expect_exit 5 'witness regulator has' sync_log new-log "${witness_options[@]}"
sync_log rewritten-log
expect_exit 5 'witness regulator refuses' submit_log rewritten-log

apply_change resume
for name in north-mri {north,south,east}-ct; do
  rm -rf $name/{rounds,updates,trust.json}
  start_workstation $name
done
witnessed_size=$(sed -n 2p regulator-log/checkpoint)
until [ "$(sed -n 2p rewritten-log/checkpoint)" -gt "$witnessed_size" ]; do
  fedledger validator status --directory north --wait-rounds 1
  sync_log rewritten-log
done

# The rewritten log is valid by itself. The witness refuses it, and a new auditor who asks learns of the fork.
expect_exit 0 'witnessed: not checked' fedledger audit verify rewritten-log
expect_exit 6 'witness regulator refuses' submit_log rewritten-log
expect_exit 6 'the log was rewritten' fedledger audit verify rewritten-log "${witness_options[@]}"
expect_exit 6 'the log was rewritten' fedledger audit statement rewritten-log "${witness_options[@]}"
expect_exit 6 'both checkpoints are in' sync_log new-log "${witness_options[@]}"
expect_exit 6 'signed the receipt' fedledger audit receipt receipt.json rewritten-log
