# No workstation runs, so each change has to end a round itself.

# Invalid changes are refused before they reach the ledger.
propose() { fedledger governance propose "$@" --directory north; }
expect_failure 'number of hospitals is 3' propose remove-hospital west
expect_failure 'min_neighbor_hospitals is 1, expected 2' propose settings min_neighbor_hospitals=1
expect_failure 'setting "speed" is unknown' propose settings speed=2
expect_failure 'quota is 1, expected 2' propose quota north 1
expect_failure 'expected a time within' propose pause --expires-in 9000h
expect_failure 'lists 1 workstations' propose add-hospital south/request.json
expect_failure 'has no workstation "south-ct"' fedledger hospital revoke south-ct --directory north
expect_failure 'belongs to a workstation of hospital "south"' fedledger hospital enroll south.csv --directory north
expect_failure 'proposal 7 is not open' fedledger governance approve 7 --directory north
expect_failure 'another identity key' fedledger governance show --directory north --validator-address 127.0.0.1:$((PORT + 2))

# Share keys that are due do not make an idle ledger produce a block.
for name in north south; do
  stop_process $name
  edit_file $name/config.toml "s/^share_key_lifetime = .*/share_key_lifetime = '1ns'/"
  start_validator $name
  wait_until_ready $name
done
add_workstation north pet
edit_file north.csv 's/,1000,/,500,/' # Three workstations now share the sample quota of two.
expect_output 'enrolled from round 2' fedledger hospital enroll north.csv --directory north --wait
get_height() { get_field height fedledger validator status --directory north; }
is_quiet() { [ "$(get_height)" = "$(sleep 2 && get_height)" ]; }
wait_until is_quiet
[ "$(ls north/keys | xargs)" = "identity.key share-000001.key" ]
expect_output 'enrolled from round 2' fedledger hospital enroll north.csv --directory north --wait

# A withdrawn or expired proposal is never applied.
propose suspend-hospital west
expect_failure 'only that hospital' fedledger governance withdraw 1 --directory west
digest=$(get_field digest propose quota west 9 --expires-in 5s)
wait_until expect_failure 'expected a time within' fedledger governance approve 2 --digest "$digest" --directory south
fedledger governance withdraw 1 --directory north
expect_failure 'proposal 1 is withdrawn' fedledger governance show 1 --directory north --wait
expect_failure 'proposal 2 is expired' fedledger governance show 2 --directory north --wait

# An auditor reads the log only while it is enrolled.
second_key=$(fedledger auditor init --directory second)
sync_second() { fedledger audit sync second/log --genesis genesis.json --key-directory second --validator north; }
expect_failure 'does not know this identity key' sync_second
apply_change add-auditor second "$second_key"
sync_second
apply_change remove-auditor second
expect_failure 'does not know this identity key' sync_second

# A hospital joins and leaves while the ledger is idle.
init_hospital central central 5
fedledger genesis install genesis.json --directory central --fingerprint $fingerprint
start_validator central
apply_change add-hospital central/request.json
wait_until_ready central
voters=(north south east central)
apply_change remove-hospital central
expect_failure 'not that of a hospital in epoch 3' fedledger governance propose pause --directory central
stop_process central

# Two validators lose their share keys, which leaves no quorum for a check-in until they announce new ones.
for name in east west; do
  stop_process $name
  rm $name/keys/share-*
  start_validator $name
done
for name in {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1

# With check-ins, the due keys rotate and the old ones are deleted.
wait_until test ! -e north/keys/share-000002.key -a ! -e north/keys/share-000001.key
fedledger validator status --directory north --wait-rounds 1
[ "$(ls north/keys | wc -l)" -le 4 ]
audit_log
grep '"round":1,"outcome":"aborted".*ended early to apply a governance change' log/entries.jsonl
