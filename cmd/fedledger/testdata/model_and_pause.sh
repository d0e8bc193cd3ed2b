for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1

apply_change pause
paused_round=$(get_field round fedledger governance show --directory north)

# A model above the default message limit of 64 MiB reaches the approvers, and then a validator that never voted.
{
  printf '\106\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[17000000],"data_offsets":[0,68000000]}}  '
  head -c 68000000 /dev/zero
} > large.safetensors
id=$(get_field id fedledger governance propose model large.safetensors --directory north)
expect_output '17000000 +averaged' fedledger governance show "$id" --save-model saved.safetensors --directory south
digest=$(get_field model_digest fedledger model inspect large.safetensors)
[ "$(get_field model_digest fedledger model inspect saved.safetensors)" = "$digest" ]
holds_model() { test -e "$1"/data/blobs/*"$digest"*; }
expect_failure 'may have only one' fedledger governance propose model model.safetensors --directory north
for name in south east; do
  fedledger governance approve "$id" --directory $name
  holds_model $name
done
fedledger governance show "$id" --directory west --wait
[ "$(get_field model_digest fedledger governance show --directory west)" = "$digest" ]
wait_until holds_model west
rm large.safetensors saved.safetensors

# Training resumes on a model of another shape, under a lower sample cap, without a suspended hospital.
cat > train.sh <<'END'
sleep 0.2
printf '\066\0\0\0\0\0\0\0{"v":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}}\0\0\0\0'
head -c 3 /dev/urandom && printf '\077'
END
sh train.sh > second.safetensors
apply_change model second.safetensors
apply_change settings max_sample_count=500 retained_rounds=4
expect_output 'north-ct .* 500 ' fedledger hospital workstations --directory north
apply_change suspend-hospital west
apply_change resume
resumed_round=$(get_field round fedledger governance show --directory north)
fedledger validator status --directory west --wait-rounds 2

# A workstation's new key takes over its name.
stop_process north-mri
fedledger workstation init --directory spare --name north-mri --hospital north --genesis ../genesis.json \
  --sample-count 100 --max-sample-count 500 > spare.csv
fedledger hospital enroll spare.csv --directory north --wait
start_workstation north-mri
start_workstation spare
wait_until is_credited spare
wait_until grep 'validators refuse this workstation' north-mri.log

audit_log
count_credits() { awk -F '[:,]' -v first="$2" -v last="$3" "/\"contribution\".*$1/ && \$4 >= first && \$4 <= last" log/entries.jsonl | wc -l; }
[ "$(count_credits '' "$paused_round" $((resumed_round - 1)))" -eq 0 ]
[ "$(count_credits west "$resumed_round" 1000000)" -eq 0 ]
[ "$(count_credits south "$resumed_round" 1000000)" -gt 0 ]
apply_change resume-hospital west
wait_until is_credited west-ct
