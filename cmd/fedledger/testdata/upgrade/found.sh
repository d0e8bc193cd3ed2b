# Founds a consortium with a released version and leaves it training.
binary=$OLD_BINARY
old_version=$("$binary" version | sed -n -E 's|.*protocol fedledger/([0-9]+).*|\1|p')
settings=(--set round_period=0s --set check_in_timeout=2s --set submit_timeout=5s --set grace_period=1s)
((old_version == 1)) || settings+=(--set investigation_interval=1)
((old_version < 5)) || settings+=(--set privacy=exact)
FEDLEDGER_OUTPUT=model.safetensors sh train.sh none
number=0
for name in "${hospitals[@]}"; do
  "$binary" workstation init --directory $name-ct --name $name-ct --hospital $name --genesis ../genesis.json \
    --sample-count 100 --max-sample-count 1000 > $name.csv
  "$binary" hospital init --directory $name --name $name --address $name.invalid:$((++number)) --workstations $name.csv
done
"$binary" genesis assemble --name Upgrade --model model.safetensors \
  --auditor "payer=$("$binary" auditor init --directory auditor)" \
  "${settings[@]}" {north,south,east,west}/request.json
options=(--fingerprint "$("$binary" genesis fingerprint draft.json)" --model model.safetensors)
for name in "${hospitals[@]}"; do
  "$binary" genesis sign draft.json --directory $name "${options[@]}" > $name/signature.json
done
"$binary" genesis combine draft.json {north,south,east,west}/signature.json
assign_ports
for name in "${hospitals[@]}"; do
  "$binary" genesis install genesis.json --directory $name "${options[@]}"
  start_validator $name
  start_workstation $name-ct
done
"$binary" validator status --directory north --wait-rounds 1
