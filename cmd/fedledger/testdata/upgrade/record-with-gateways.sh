# Writes $ARCHIVE with protocol 3 to 5: a member, a standby, two mask layers, a server optimizer, a proposed model, an open
# proposal, a sealed segment and backups. All processes are killed in the submit phase, after the first receipts.
# Protocol 5 adds studies, a query and the auditor's cache.
export XDG_CACHE_HOME=$PWD/cache
fedledger() { "$OLD_BINARY" "$@"; }
voters=(north south east)
apply_change settings mask_layer_count=2 server_optimizer=fedavgm retained_rounds=4096 submit_timeout=20s
apply_change quota north 1025
apply_change sample-quota north 1000000

# Each changed enrollment is one entry. Keys with few significant digits keep the archive small, but the commands of
# protocol 5 refuse those.
for index in $(seq 1024); do
  if ((old_version < 5)); then
    printf 'filler-%d,%04x%060d\n' "$index" "$index" 1
  else
    echo "filler-$index,$(fedledger auditor init --directory "fillers/$index" 2> /dev/null)"
  fi
done > filler-keys.csv
for sample_count in $(seq 64); do
  sed "s/\$/,$sample_count/" filler-keys.csv > fillers.csv
  fedledger hospital enroll fillers.csv --directory north --wait > /dev/null
done
fedledger hospital revoke $(cut -d , -f 1 fillers.csv) --directory north --wait > /dev/null
# Later rounds prune those blocks, and a restart compacts the store.
fedledger validator status --directory north --wait-rounds 20
for name in "${hospitals[@]}" "${hospitals[@]}"; do
  stop_process $name
  start_validator $name
  fedledger validator status --directory $name --wait-rounds 1
done

fedledger workstation init --directory clinic-ct --name clinic-ct --hospital clinic --genesis ../recent.json \
  --sample-count 100 --max-sample-count 1000 > clinic.csv
fedledger hospital init --directory clinic --name clinic --address clinic.invalid:5 --member
apply_change add-member clinic/request.json
fedledger genesis export recent.json --directory north
fedledger genesis install recent.json --directory clinic --fingerprint "$(fedledger genesis fingerprint recent.json)"
fedledger gateway init --directory standby --hospital north --address standby.invalid:6 --genesis recent.json
assign_ports clinic standby
for name in clinic standby; do start_gateway $name; done
fedledger gateway enroll standby/standby.json --directory north --wait
for name in clinic standby; do fedledger gateway status --directory $name --wait; done
fedledger hospital enroll clinic.csv --directory clinic --wait
start_workstation clinic-ct
FEDLEDGER_OUTPUT=proposed.safetensors sh train.sh none
apply_change model proposed.safetensors
wait_for_credit "${hospitals[@]}" clinic
if ((old_version >= 5)); then
  create_studies
  wait_for_credit "${hospitals[@]}" clinic
fi
fedledger governance propose sample-quota west 54321 --directory north
fedledger validator backup east.zip --plaintext --directory east
fedledger validator backup backups --incremental --plaintext --directory south

touch east-ct.blocked
sleep 3
for name in north south west clinic; do wait_until has_pending_receipt $name-ct; done
audit_log
fedledger model export old.safetensors --directory north
kill -KILL $(cat ./*.pid)
wait
[ -n "$(ls north/data/segments)" ]
XZ_OPT=-9 tar --owner 0 --group 0 -cJf "$ARCHIVE" "${hospitals[@]}" clinic standby ./*-ct east.zip backups auditor log \
  genesis.json recent.json old.safetensors $( ((old_version < 5)) || echo cache old-studies.txt)
