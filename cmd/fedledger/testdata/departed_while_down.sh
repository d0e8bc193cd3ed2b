# West gets a new key while its validator is down, so that the old one never sees the change.
init_hospital west-new west 5
fedledger genesis install genesis.json --directory west-new --fingerprint $fingerprint
start_validator west-new
list_secrets() { find "$1" -name 'share-*.key' -o -name 'custody-*'; }
stop_process west
apply_change replace-key west-new/request.json
fedledger validator status --directory west-new --wait-rounds 2
[ -n "$(list_secrets west)" ]
reports_departure() {
  expect_failure 'removed this validator or replaced its key' fedledger doctor --directory west
  if { fedledger doctor --directory west || true; } | grep -E 'hospital added|add-hospital|Start it'; then false; fi
}
reports_departure
start_validator west
has_no_secrets() { kill -0 "$(cat "$1.pid")" || exit 1; [ -z "$(list_secrets "$1")" ]; }
wait_until has_no_secrets west
reports_departure
expect_output '"departed": true' fedledger validator status --directory west --json
[ -n "$(list_secrets west-new/keys)" ]
if grep 'deleting the share' west-new.log; then false; fi
