# No workstation runs, so each change ends a round itself.

# An approval that starts before its proposal exists approves nothing, and neither does one with another digest.
expect_failure 'proposal 1 is not open' fedledger governance approve 1 --directory west
digest=$(get_field digest fedledger governance propose suspend-hospital west --directory north)
fedledger governance propose suspend-hospital east --directory north
expect_failure 'proposal 2 has digest' fedledger governance approve 2 --digest "$digest" --directory east
expect_failure '--digest' fedledger governance approve 2 --digest '' --directory east
expect_failure 'proposals .1 2. await' fedledger governance approve 2 --directory east
expect_output 'approved by +north$' fedledger governance show 2 --directory north

# A hospital needs a quorum to claim more samples, for an enrolled workstation or for a new one.
expect_output '^north .* 2000 \(40.0%\) +2000 +100 Mbit/s$' fedledger genesis show genesis.json
sed 's/,1000,/,100000,/' west.csv > inflated.csv
expect_failure 'above its sample quota of 1000' fedledger hospital enroll inflated.csv --directory west
add_workstation south pet
expect_failure 'above its sample quota of 1000' fedledger hospital enroll south.csv --directory south
expect_output 'sample quota +4000 \(50.0%\), from 1000 \(20.0%\) with 1000 enrolled' apply_change sample-quota south 4000

# West enrolls the new key first, from a list of three columns. South's list has the proof, and takes the key back.
echo "west-ct,$(grep south-pet south.csv | cut -d , -f 2),1000" > copied.csv
fedledger hospital enroll copied.csv --directory west --wait
fedledger hospital enroll south.csv --directory south --wait
expect_output '^south .* 4000 \(50.0%\) +2000 +100 Mbit/s$' fedledger governance show --directory south
grep south-pet south.csv | sed s/south-pet/west-ct/ > replayed.csv
expect_failure 'no valid possession_proof' fedledger hospital enroll replayed.csv --directory west \
  --restore-key "$(cut -d , -f 2 replayed.csv)"

# A quorum approves a link rate.
expect_failure 'whole number of Mbit/s' fedledger governance propose link-rate south 0.5 --directory south
apply_change link-rate south 30
expect_output '^south .* 30 Mbit/s$' fedledger governance show --directory north

# A proposed model keeps the current rules, and a proposal lists what it changes.
{
  printf '\153\0\0\0\0\0\0\0{"v":{"dtype":"F32","shape":[1],"data_offsets":[0,4]},'
  printf '"w":{"dtype":"F32","shape":[1],"data_offsets":[4,8]}}\0\0\0\0\0\0\0\0'
} > pair.safetensors
expect_output '"w" changes from .* averaged to .* kept' apply_change model pair.safetensors --tensor w=kept
output=$(fedledger governance propose model pair.safetensors --directory north)
grep -E '"w" .* kept' <<< "$output"
grep 'No difference from the current manifest' <<< "$output"

audit_log
expect_output '^south(,[^,]*){10},4000,2000,' fedledger audit statement log --genesis genesis.json
