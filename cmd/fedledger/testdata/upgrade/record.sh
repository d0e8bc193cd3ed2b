# Writes $ARCHIVE. West stops several rounds early and has only its backups. The others are killed in the submit phase,
# after the receipts of north and south.
stop_process west-ct
stop_process west
"$binary" validator backup west-keys.zip --directory west
"$binary" validator backup west.zip --directory west --include-data
"$binary" validator status --directory north --wait-rounds 3
"$binary" audit sync log --genesis genesis.json --key-directory auditor
touch east-ct.blocked
wait_until has_pending_receipt north-ct
wait_until has_pending_receipt south-ct
kill -KILL $(cat {north,south,east}{,-ct}.pid)
wait
tar --owner 0 --group 0 -czf "$ARCHIVE" north south east ./*-ct ./*.zip auditor log genesis.json
