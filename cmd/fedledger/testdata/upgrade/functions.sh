# Functions for the scripts of upgrade_test.go. The ledger has the address NAME.invalid:NUMBER for each hospital, which
# the test's proxy forwards to the local port $PORT + NUMBER.

hospitals=(north south east west)
binary=fedledger

start_validator() { "$binary" validator run --directory "$1" >> "$1.log" 2>&1 & echo $! > "$1.pid"; }
start_gateway() { "$binary" gateway run --directory "$1" >> "$1.log" 2>&1 & echo $! > "$1.pid"; }
# The trainer of a workstation waits while the file NAME.blocked exists.
start_workstation() {
  "$binary" workstation run --directory "$1" -- sh train.sh "$1.blocked" >> "$1.log" 2>&1 &
  echo $! > "$1.pid"
}
stop_process() { kill "$(cat "$1.pid")" && wait "$(cat "$1.pid")"; }
has_pending_receipt() {
  "$OLD_BINARY" workstation status --directory "$1" --last 1 | grep finalized | grep -v published
}

# assign_ports GATEWAY... numbers the hospitals' validators and then the given light gateways.
assign_ports() {
  local number=0 name
  for name in "${hospitals[@]}" "$@"; do
    edit_file $name/config.toml "s/^listen_address = .*/listen_address = '127.0.0.1:$((PORT + ++number))'/
      s/^log_level = .*/log_level = 'DEBUG'/
      s/^dashboard_address = .*/dashboard_address = ''/"
  done
}

# check_receipts requires each workstation's receipts, of either version, in the log that audit_log copied.
check_receipts() {
  local record signature count=0
  for record in $(grep -l '"entry"' ./*-ct/rounds/*.json); do
    signature=$(grep -m 1 -o -E '[0-9a-f]{128}' "$record")
    grep -q -F "$signature" log/entries.jsonl
    count=$((count + 1))
  done
  ((count >= 12))
}

# wait_for_credit returns once each workstation is credited in a published round that is not yet open.
wait_for_credit() {
  local name
  fedledger validator status --directory north --wait-rounds 3 > /dev/null
  for name in "$@"; do wait_until is_credited "$name-ct"; done
}

# choose_policy ends the pause of an upgraded ledger that added noise, with the approval of north, south and east.
choose_policy() {
  wait_until grep -q 'contribut.*policy is undecided' east-ct.log
  expect_output 'privacy +.*undecided' fedledger validator status --directory north
  expect_failure 'privacy +.*undecided' fedledger doctor --directory north
  local voters=(north south east)
  apply_change settings privacy=exact
}

# accept_policy HOSPITAL... requires that each one's agent waits, and then accepts the policy for it.
accept_policy() {
  local name
  for name in "$@"; do
    wait_until grep -q 'contribut.*accept-privacy exact' "$name-ct.log"
    fedledger hospital accept-privacy exact --directory "$name"
  done
}

cat > train.sh << 'END'
sleep 0.2
while [ -e "$1" ]; do sleep 0.1; done
{
  printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
  head -c 3 /dev/urandom && printf '\077'
} > "$FEDLEDGER_OUTPUT"
END
