enroll() { fedledger hospital enroll "$@" --directory north; }
list_workstations() { fedledger hospital workstations --directory north; }
apply_change sample-quota north 10000
add_workstation north pet
enroll north.csv
key=$(grep north-pet north.csv | cut -d , -f 2)
fedledger validator backup north.zip --plaintext --include-data=false --directory north

# A cumulative list is refused as a whole, and so is the key under another name.
fedledger hospital revoke north-pet --directory north
add_workstation north xray
expect_failure '"north-pet" has the revoked or replaced key' enroll north.csv
[[ $(list_workstations) != *north-xray* ]]
echo "north-spare,$key,1000" > renamed.csv
expect_failure '"north-spare" has the revoked or replaced key' enroll renamed.csv

# A new invitation does not bring the key back either.
fedledger hospital invite --directory north --listen-address 127.0.0.1:0 --max-sample-count 1000 north-pet \
  > invite.log 2>&1 &
invite_pid=$!
wait_until grep 'workstation join' invite.log
invitation=$(sed -n 's/.*workstation join //p' invite.log)
join_from() { fedledger workstation join "$invitation" --name north-pet --directory "$1"; }
mkdir old-key && cp north-pet/identity.key old-key
expect_failure 'revoked or replaced key' join_from old-key
join_from new-key
wait $invite_pid

# The name now has a new key. A directory from before that change refuses the old one too.
fedledger validator restore north.zip --directory restored
expect_failure '"north-pet" has the revoked or replaced key' fedledger hospital enroll north.csv --directory restored
expect_failure '"north-pet" has the revoked or replaced key' enroll north.csv
enroll north.csv --restore-key "$key"
expect_output "north-pet +$key +1000 +false" list_workstations
enroll north.csv
