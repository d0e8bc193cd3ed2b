# A member that the genesis file does not name restores a backup without request.json and data, as format 3 wrote it.
init_hospital clinic clinic 5 --member
cp genesis.json clinic/
apply_change add-member clinic/request.json
fedledger validator backup clinic.zip --plaintext --include-data=false --directory clinic
mv clinic original
expect_output 'needs no ledger' fedledger validator restore clinic.zip --directory old
rm old/request.json
fedledger validator backup old.zip --plaintext --include-data=false --directory old

advice='fedledger gateway run --directory'
fedledger validator restore old.zip --directory clinic 2> note.txt
expect_failure "$advice" fedledger doctor --json --directory clinic
expect_failure "$advice" fedledger validator verify --directory clinic
grep "$advice" note.txt

start_validator clinic
wait_until grep -q level=INFO clinic.log
grep "$advice" clinic.log
expect_failure "$advice" fedledger doctor --json --directory clinic
stop_process clinic

fedledger gateway run --directory clinic >> clinic.log 2>&1 &
echo $! > clinic.pid
fedledger gateway status --directory clinic --wait
fedledger validator verify --directory clinic
stop_process clinic

# A founding validator gets no such advice, even without request.json and data.
stop_process west
rm -r west/request.json west/data west/keys/share-*
fedledger doctor --json --directory west > findings.json || true
grep 'fedledger validator run' findings.json
if grep "$advice" findings.json; then exit 1; fi
