# Two studies of three hospitals each run on the agents of four. One delivers its trainer and has a training time.
write_model() { printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}\0\0'"$1"; }
write_model '\0\0' > zero.safetensors
mkdir app
write_model '\0\077' > app/trained.safetensors
write_model '\200\076' > trained.safetensors
cat > train.sh << 'END'
echo "$FEDLEDGER_STUDY has the weight" $(tail -c 4 "$FEDLEDGER_INPUT" | od -An -f)
cp trained.safetensors "$FEDLEDGER_OUTPUT"
END
cp train.sh app
tar -czf app.tar.gz -C app .
digest=$(sha256sum app.tar.gz | cut -d ' ' -f 1)
terms=(--model zero.safetensors --collusion-limit 1 --rounds 2 --set privacy=exact --set norm_limit=1)
apply_change study lung --hospitals north,south,east --trainer app.tar.gz --set training_time=2s \
  --set check_in_timeout=3s "${terms[@]}"
apply_change study heart --hospitals south,east,west "${terms[@]}"
expect_output "$digest" fedledger study show lung --directory east

add_lung() { printf '[studies.lung]\ncommand = ["sh", "train.sh"]\nallowed_trainer = "%s"\n' "$digest"; }
add_heart() { printf '[studies.heart]\ncommand = ["sh", "train.sh"]\n'; }
for name in south-ct east-ct; do { add_lung; add_heart; } >> $name/config.toml; done
add_heart >> west-ct/config.toml
for name in north south east; do fedledger study join lung --workstations $name-ct --directory $name; done
for name in south east west; do fedledger study join heart --workstations $name-ct --directory $name --wait; done

pids=()
for name in south-ct east-ct west-ct; do
  fedledger workstation run --directory $name > $name.log 2>&1 &
  pids+=($!)
done
fedledger workstation run --directory north-mri --study lung -- false > north-mri.log 2>&1 &
pids+=($!)
fedledger workstation run --directory north-ct --study lung --allowed-trainer "$digest" --data-version 2027-01 \
  -- sh train.sh > north-ct.log 2>&1
for pid in "${pids[@]}"; do wait "$pid"; done

count_credits() { fedledger workstation status --directory "$1" --study "$2" | grep -c 'finalized .*3 credited'; }
for name in north-ct south-ct east-ct; do expect_output '^2$' count_credits $name lung; done
for name in south-ct east-ct west-ct; do expect_output '^2$' count_credits $name heart; done
expect_output 'Study heart: ended' fedledger workstation status --directory south-ct
expect_output "$digest.*data_version.*2027-01" fedledger workstation status --directory north-ct --json
grep 'not joined its current terms with this workstation' north-mri.log
expect_failure 'has served only' fedledger workstation status --directory west-ct --study lung

# Each second task's model is the mean of its own study's updates, up to the rounding.
grep -E 'lung has the weight 0\.(5$|5000|4999)' south-ct.log
grep -E 'heart has the weight 0\.(25$|2500|2499)' south-ct.log
audit_log
