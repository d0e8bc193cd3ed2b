# Two studies share the ledger with a paused study 0. West is outside lung, and north outside liver.
mkdir app
cat > app/train.sh << 'END'
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
head -c 3 /dev/urandom && printf '\077'
END
tar -cf app.tar -C app train.sh
sh app/train.sh > lung.safetensors
sh app/train.sh > liver.safetensors
has_state() { fedledger study list --directory north | grep -E "^$1 +$2" > /dev/null; }
has_rounds() { [ "$(get_field release_count fedledger study show "$1" --directory south)" -ge "$2" ]; }
get_model() { get_field model_digest fedledger study show "$1" --directory south; }
apply_change pause

lung=(study lung --model lung.safetensors --hospitals north,south,east --lead north --collusion-limit 1 --rounds 200
  --trainer app.tar --configuration learning_rate=1e-3 --delegate learning_rate=1e-5:1e-2)
expect_failure 'no setting privacy' fedledger governance propose "${lung[@]}" --directory north
lung+=(--set privacy=exact --set norm_limit=4 --set training_time=300ms)
expect_failure 'participant "nort"' fedledger governance propose "${lung[@]}" --hospitals nort --directory north
expect_failure '--trainer' fedledger governance propose "${lung[@]}" --trainer lung.safetensors --directory north
id=$(get_field id fedledger governance propose "${lung[@]}" --reason 'Nodules, as agreed' --directory north)
expect_output 'rejected by +west' fedledger governance reject "$id" --reason 'No capacity' --directory west
fedledger governance show "$id" --directory south --save-model saved.safetensors --save-trainer saved.tar > proposal.txt
cmp app.tar saved.tar
grep "proposer's reason *Nodules, as agreed" proposal.txt
grep 'wait *a due round waits at most 0s' proposal.txt
approve_proposal "$id" "${voters[@]}"
fedledger governance show "$id" --directory north --wait
apply_change study liver --model liver.safetensors --hospitals south,east,west --collusion-limit 1 --rounds 2 \
  --set privacy=cohort --set norm_limit=4 --set training_time=300ms
has_state lung 'waiting +invited +0 of 3'
expect_output '"lung" has terms that this hospital has not answered' fedledger doctor --directory north

for name in south-ct east-ct; do
  for study in lung liver; do
    printf '[studies.%s]\ncommand = ["sh", "-c", "sh app/train.sh > $FEDLEDGER_OUTPUT"]\n' $study >> $name/config.toml
  done
  fedledger workstation run --directory $name >> $name.log 2>&1 &
done
for pair in north-ct:lung west-ct:liver; do
  fedledger workstation run --directory ${pair%:*} --study ${pair#*:} --data-version 2027-01 \
    -- sh -c 'sh app/train.sh > "$FEDLEDGER_OUTPUT"' >> ${pair%:*}.log 2>&1 &
done
expect_failure 'do not name hospital "west"' fedledger study join lung --directory west
expect_failure 'expected one of .*"lung"' fedledger study join lugn --directory north
expect_failure 'has not joined' fedledger study pause lung --directory north
fedledger study join lung --directory north --workstations north-ct 2> disclosures.txt
grep 'all 4 hospitals with a validator see' disclosures.txt
grep 'the cohort of study "liver" overlaps' disclosures.txt
expect_failure '"south-cx"' fedledger study join lung --workstations south-cx --workstations south-ct --directory south
for name in south east; do fedledger study join lung --directory $name; done
for name in south east west; do fedledger study join liver --directory $name; done
wait_until has_rounds lung 2

# A hospital can review the trainer after the vote.
expect_output '^next round due +20' fedledger study show lung --save-trainer joined.tar --directory east
cmp app.tar joined.tar
expect_failure 'has not joined' fedledger study show lung --save-trainer joined.tar --directory west
expect_failure 'no trainer' fedledger study show liver --save-trainer joined.tar --directory west

# The lead pauses, configures and rolls back without a vote.
expect_failure 'the lead of study "lung" is "north"' fedledger study configure lung learning_rate=3e-4 --directory south
expect_failure 'delegate only' fedledger study configure lung learning_rate=1 --directory north
expect_failure 'leading digit' fedledger study configure lung learning_rate=.001 --directory north
fedledger study pause lung --directory north
expect_output 'replaces learning_rate="1e-3"' fedledger study configure lung learning_rate=3e-4 --directory north
fedledger model list --study lung --directory north | grep trained > models.txt
read -r first_round _ first_model _ < models.txt
fedledger model export first.safetensors --study lung --round "$first_round" --key-directory east-ct
expect_output "$first_model" fedledger model inspect first.safetensors
expect_output 'manifest [0-9a-f]+\)$' fedledger study rollback lung "$first_round" --directory north
wait_until eval '[ "$(get_model lung)" = "$first_model" ]'
# The first and the restored model are the result of no round.
fedledger model list --study lung --directory north | sed -n '2p; $p' > models.txt
while read -r round _ digest _; do
  expect_output "$digest" fedledger model export listed.safetensors --study lung --round "$round" --directory north
done < models.txt
# No round opens with a model that is restored and replaced during the pause.
read -r restored_round _ < <(tail -n 1 models.txt)
read -r initial_round _ initial_model _ < models.txt
for target in "$initial_round $initial_model" "$first_round $first_model"; do
  fedledger study rollback lung "${target% *}" --directory north
  wait_until eval '[ "$(get_model lung)" = "${target#* }" ]'
done
for reader in '--directory north' '--key-directory east-ct'; do
  expect_output "$first_model" fedledger model export listed.safetensors --study lung --round "$restored_round" $reader
done
expect_failure 'has not joined' fedledger model export other.safetensors --study lung --key-directory west-ct
expect_failure 'has not joined' fedledger model export other.safetensors --study lung --key-directory north-mri

# New terms need each hospital's consent again, by their digest.
round_count=$(($(get_field release_count fedledger study show lung --directory north) + 2))
apply_change terms lung --rounds "$round_count"
expect_failure '--digest' fedledger study join lung --directory north
digest=$(get_field terms_digest fedledger study show lung --directory north)
expect_output 'joined with the workstations .*north-ct' fedledger study join lung --digest "$digest" --directory north
for name in south east; do fedledger study join lung --digest "$digest" --directory $name; done
fedledger study resume lung --directory north
wait_until has_state lung ended
wait_until has_state liver ended
fedledger model export final.safetensors --study lung --directory north
fedledger model history --study lung --directory north
fedledger model history --directory north

expect_output "study lung: $round_count releases" audit_log
fedledger audit lineage final.safetensors log > lineage.txt
grep "^trained to model ${first_model:0:12} in study lung, rounds $first_round\$" lineage.txt
grep "^restored model ${first_model:0:12}" lineage.txt
grep 'configuration: learning_rate="3e-4"' lineage.txt
grep -E '^  north +2 +200 .* "2027-01"' lineage.txt
expect_output '^west,2,.*,liver$' fedledger audit statement log --study liver
expect_output '^west,0,0,' fedledger audit statement log --study lung
expect_output "^south,$((round_count + 2))," fedledger audit statement log

# A restored validator has each study's models and trainer, without a peer.
fedledger validator status --directory south --wait
fedledger validator backup south.zip --directory south --plaintext
expect_output intact fedledger validator verify --backup south.zip
fedledger validator restore south.zip --directory restored
for digest in "$(get_model lung)" "$(get_model liver)" "$first_model"; do test -e restored/data/blobs/*"$digest"*; done

fedledger study leave liver --directory west --wait
expect_failure 'has not joined' fedledger model export other.safetensors --study liver --key-directory west-ct
liver_model=$(get_model liver)
apply_change delete-study liver
expect_failure 'does not exist' fedledger study show liver --directory south
wait_until eval '! test -e south/data/blobs/*"$liver_model"*'
audit_log
