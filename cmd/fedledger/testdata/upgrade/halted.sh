# Upgrades the running consortium of found.sh after an ordered halt, by the steps of docs/upgrading.md. North has voted
# to end the halt, west has missed it, and east starts from the backup that it made during the halt.
export XDG_CACHE_HOME=$PWD/cache
fedledger() { "$OLD_BINARY" "$@"; }
voters=(north south east)
create_studies
stop_process west
apply_change halt
for name in "${voters[@]}"; do
  wait_until expect_output 'this process is ready' fedledger validator status --directory "$name"
done
fedledger governance end-halt --directory north
audit_log
cp log/entries.jsonl old-entries.jsonl
for name in "${voters[@]}"; do
  stop_process "$name"
  fedledger validator backup "$name.zip" --directory "$name" --plaintext
done
for name in "${hospitals[@]}"; do stop_process "$name-ct"; done

unset -f fedledger
binary=fedledger
rm -r east
fedledger validator restore east.zip --directory east
assign_ports
for name in north east west; do start_validator $name; done
wait_until_ready north east west
start_validator south
for name in "${hospitals[@]}"; do start_workstation "$name-ct"; done
wait_for_credit "${hospitals[@]}"
expect_failure 'not halted' fedledger governance end-halt --directory south
check_studies
audit_log
cmp -n "$(wc -c < old-entries.jsonl)" old-entries.jsonl log/entries.jsonl
tail -n +"$(($(wc -l < old-entries.jsonl) + 1))" log/entries.jsonl > new-entries.jsonl
head -n 1 new-entries.jsonl | grep '"type":"upgrade"'
head -n 2 new-entries.jsonl | grep '"outcome":"aborted","contribution_count":0,.*were upgraded'
check_receipts
