# The trainers hold a round open, at whose end a quorum's new terms precede the lead's changes and void all consents.
cat > train.sh << 'END'
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}\0\0\0\077'
END
sh train.sh > lung.safetensors
apply_change pause
apply_change study lung --model lung.safetensors --hospitals north,south,east,west --lead north --collusion-limit 1 \
  --set privacy=exact --set submit_timeout=10m --configuration epochs=1 --delegate epochs=1:9
for name in "${voters[@]}"; do
  fedledger study join lung --workstations "$name-ct" --directory "$name"
done
for name in "${voters[@]}"; do
  fedledger workstation run --directory "$name-ct" --study lung -- sh -c \
    'until [ -e "$0" ]; do sleep 0.1; done; sh "$1" > "$FEDLEDGER_OUTPUT"' \
    "$PWD/released" "$PWD/train.sh" > "$name-ct.log" 2>&1 &
done
wait_until eval '[ "$(get_field phase fedledger validator status --directory north)" = submit ]'
id=$(get_field id fedledger governance propose terms lung --rounds 9 --directory north)
approve_proposal "$id" "${voters[@]}"

fedledger study configure lung epochs=2 --directory north > configure.txt 2> configure.log &
configure_id=$!
fedledger study join lung --wait --directory west > join.txt 2> join.log &
join_id=$!
wait_until eval '[ -s configure.txt ] || grep "waiting for the end of round" configure.log'
wait_until eval 'fedledger study list --directory north | grep -E "^lung .* 4 of 4"'
touch released
if wait "$configure_id"; then exit 1; fi
grep 'rejected the change at the end of round [0-9]*: the lead "north" .* has not joined the current terms' configure.log
if wait "$join_id"; then exit 1; fi
grep 'has voided the consent' join.log
test ! -s configure.txt -a ! -s join.txt

# Nobody trains this study, so its rounds abort.
apply_change study liver --model lung.safetensors --hospitals north,south,east --collusion-limit 1 --set privacy=exact \
  --set training_time=100ms --set check_in_timeout=100ms
for name in "${voters[@]}"; do fedledger study join liver --directory "$name"; done
wait_until grep 'round ended.* study=liver outcome=aborted.* workstations checked in' north.log
expect_output 'warning +study +"liver" .* its last round aborted' fedledger doctor --directory north
