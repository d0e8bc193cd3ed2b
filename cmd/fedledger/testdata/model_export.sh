apply_change settings retained_rounds=2
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done

get_current_digest() { get_field model_digest fedledger governance show --directory north; }

# expect_export DIGEST FLAG... requires that the command saves the model with DIGEST.
expect_export() {
  rm -f exported.safetensors
  fedledger model export exported.safetensors "${@:2}"
  [ "$(get_field model_digest fedledger model inspect exported.safetensors)" = "$1" ]
}

# train_and_pause COUNT leaves the consortium paused after at least COUNT published rounds.
train_and_pause() {
  fedledger validator status --directory north --wait-rounds "$1"
  apply_change pause
}

# A hospital, a workstation and an auditor with that right export the model of a paused consortium.
train_and_pause 1
pinned=$(get_current_digest)
pinned_round=$(($(get_field round fedledger governance show --directory north) - 1))
expect_export "$pinned" --directory north
fedledger model export /dev/stdout --directory north > redirected.safetensors
cmp exported.safetensors redirected.safetensors
fedledger model export /dev/stdout --directory north --json | cmp exported.safetensors -
expect_failure 'may read only the log' fedledger model export exported.safetensors --key-directory auditor
audit_log
expect_export "$pinned" --key-directory west-ct
apply_change pin-model "$pinned"
regulator_key=$(fedledger auditor init --directory regulator)
apply_change add-auditor regulator "$regulator_key" --models
expect_export "$pinned" --key-directory regulator
apply_change remove-auditor regulator
apply_change add-auditor regulator "$regulator_key"
expect_failure 'may read only the log' fedledger model export exported.safetensors --key-directory regulator
expect_output 'regulator .* log$' fedledger governance show --directory north

apply_change resume
train_and_pause 1
replaced=$(get_current_digest)
sed -i 's/"w"/"v"/' train.sh
sh train.sh > second.safetensors
apply_change model second.safetensors
apply_change resume
train_and_pause 3

# A validator that has lost its disk gets all retained models and their manifests from the others.
stop_process west
rm -r west/data
start_validator west
wait_until_ready west
expect_export "$pinned" --directory west --round "$pinned_round"
expect_export "$replaced" --directory west --digest "$replaced"
expect_export "$(get_field model_digest fedledger model inspect model.safetensors)" --directory west --round 0
expect_output "$pinned +trained, pinned" fedledger model list --directory west
expect_output "$replaced +trained, replaced" fedledger model list --key-directory auditor
manifests=$(fedledger model list --directory west --json | sed -n -E 's/.*"manifest_digest": "(.*)".*/\1/p' | sort -u)
[ "$(wc -l <<< "$manifests")" -eq 2 ]
holds_artifact() { test -e "$1"/data/blobs/*"$2"*; }
for manifest in $manifests; do wait_until holds_artifact west "$manifest"; done

unknown=$(printf '%064d' 1)
expect_failure 'is not retained' fedledger model export other.safetensors --directory north --digest "$unknown"
expect_failure 'is not retained' fedledger governance propose pin-model "$unknown" --directory north
expect_failure 'expected an ended round' fedledger model export other.safetensors --directory north --round 1000000
expect_failure 'no such file' fedledger model export missing/other.safetensors --directory north
[ ! -e other.safetensors ]
apply_change unpin-model "$pinned"
expect_failure 'is not pinned' fedledger governance propose unpin-model "$pinned" --directory north

# A rollback discards the model that its round has trained. Each round of the list selects the model beside it.
restored=$(get_current_digest)
apply_change pin-model "$restored"
apply_change resume
fedledger validator status --directory north --wait-rounds 1
has_discarded_model() {
  apply_change rollback "$restored"
  fedledger model list --directory north | grep '^- .* replaced'
}
wait_until has_discarded_model
apply_change pause
fedledger model list --directory north | grep '^[0-9]' > models.txt
audit_log
while read -r round _ digest _; do
  expect_export "$digest" --directory north --round "$round"
  expect_output "^model $digest" fedledger audit lineage exported.safetensors log
done < models.txt

# An export has every tied tensor, for strict loaders, and still gives the ledger's digest to 'inspect' and 'propose'.
header='{"__metadata__":{"fedledger.tied":"{\"head\":\"v\"}"},"v":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
printf "\\$(printf %o ${#header})\0\0\0\0\0\0\0%s\0\0\0\077" "$header" > tied.safetensors
apply_change model tied.safetensors
tied=$(get_current_digest)
expect_export "$tied" --directory north
grep -aq '"head":{"d' exported.safetensors
expect_failure 'the log has no such model' fedledger audit lineage exported.safetensors log
audit_log
expect_output "^initial model ${tied:0:12}" fedledger audit lineage exported.safetensors log
apply_change model second.safetensors
apply_change model exported.safetensors
[ "$(get_current_digest)" = "$tied" ]

# A genesis file goes to a pipe, or replaces the empty file of mktemp.
: > empty.json
fedledger genesis export empty.json --directory north
timeout -s KILL 60 fedledger genesis export /dev/stdout --directory north | cmp empty.json -
