for name in {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1
expect_failure 'not halted' fedledger governance end-halt --directory north

# Every validator stops at the same entry, also one that has missed the vote and lost its disk.
stop_process west
rm -r west/data
apply_change halt
start_validator west
get_log_size() { get_field checkpoint_size fedledger validator status --directory "$1"; }
for name in north south east west; do
  wait_until expect_output 'halted the ledger for an upgrade, and this process is ready' \
    fedledger validator status --directory $name
  [ "$(get_log_size $name)" = "$(get_log_size north)" ]
done
log_size=$(get_log_size north)
expect_output 'governance end-halt' fedledger doctor --directory north
expect_output 'halted the ledger' fedledger governance show --directory south
expect_failure 'halted the ledger' fedledger hospital enroll north.csv --directory north
fedledger hospital revoke north-mri --directory north
wait_until grep 'halted for an upgrade' north-ct.log

# The halt and a vote to end it outlast a restart of all validators.
expect_output '"north"\] voted to go on' fedledger governance end-halt --directory north
for name in north south east west; do stop_process $name; done
for name in north south east west; do start_validator $name; done
wait_until_ready north south east west
expect_output '"north" "west"\] voted to go on' fedledger governance end-halt --directory west
[ "$(get_log_size west)" = "$log_size" ]

fedledger governance end-halt --directory south
fedledger validator status --directory east --wait-rounds 1
wait_until is_credited north-ct
audit_log
grep '"outcome":"aborted".*a quorum ended the halt without an upgrade' log/entries.jsonl
halted_round=$(grep 'a quorum ended the halt' log/entries.jsonl | grep -o '"round":[0-9]*,')
grep "\"type\":\"workstation\",$halted_round.*north-mri.*\"revoked\":true" log/entries.jsonl
