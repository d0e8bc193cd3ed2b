# Opens what record-with-gateways.sh stored. South and east then start again from their backups, one at a time.
export XDG_CACHE_HOME=$PWD/cache
tar -xJf "$ARCHIVE" --no-same-owner
version=$(cat north/data/FORMAT)
cp log/entries.jsonl old-entries.jsonl
grep -l '"outcome":"finalized"' ./*-ct/rounds/*.json | sort -t / -k 4 -n | tail -n 10 > old-receipts.txt
model_round=$(sed -n -E 's/.*"round_result","round":([0-9]+),"outcome":"published".*/\1/p' log/entries.jsonl | tail -n 1)
fedledger audit verify log --genesis genesis.json
assign_ports clinic standby
for name in "${hospitals[@]}"; do start_validator $name; done
for name in clinic standby; do start_gateway $name; done
wait_until_ready "${hospitals[@]}"
for name in clinic standby; do fedledger gateway status --directory $name --wait; done
expect_output 54321 fedledger governance show --directory north
for name in "${hospitals[@]}" clinic; do start_workstation $name-ct; done
if ((version < 5)); then
  choose_policy
  accept_policy west clinic
fi
wait_for_credit "${hospitals[@]}" clinic
((version < 5)) || check_studies

restore_validator() {
  stop_process "$1"
  rm -r "$1"
  fedledger validator verify --backup "$2"
  fedledger validator restore "$2" --directory "$1"
  assign_ports
  start_validator "$1"
  fedledger validator status --directory "$1" --wait-rounds 1
}
restore_validator south backups/*.backup
restore_validator east east.zip

audit_log --validator south
cmp -n "$(wc -c < old-entries.jsonl)" old-entries.jsonl log/entries.jsonl
outcome=failed
((version < 5)) || outcome=aborted
grep -A 1 '"type":"upgrade"' log/entries.jsonl | grep "\"outcome\":\"$outcome\",\"contribution_count\":4,\"dropout_count\":1,"
while read -r record; do fedledger audit receipt "$record" log --genesis genesis.json; done < old-receipts.txt
for name in "${hospitals[@]}" clinic; do
  fedledger model export $name.safetensors --round "$model_round" --directory $name
  cmp old.safetensors $name.safetensors
done
expect_output "^trained to .*[ -]$model_round\$" fedledger audit lineage old.safetensors log
