# The pattern of docs/operations.md matches one more archive after each incremental backup.
init_hospital clinic clinic 5 --member
apply_change add-member clinic/request.json # The ledger needs a block.
wait_until_ready south
for _ in 1 2 3; do fedledger validator backup backups --incremental --plaintext --directory south; done
archives=(backups/*.backup)
[ "$(fedledger validator verify --backup backups/*.backup | grep -c '^backups/.*: intact')" = 3 ]

# A damaged archive fails the command, and does not hide the result for a later one.
echo damaged > "${archives[1]}"
expect_failure "${archives[1]}: open backup" fedledger validator verify --backup backups/*.backup
expect_failure "${archives[2]}: intact" fedledger validator verify --backup backups/*.backup
expect_failure "${archives[1]}: open backup" fedledger validator verify --backup "${archives[1]}" --backup "${archives[2]}"
expect_failure 'usage: fedledger validator verify' fedledger validator verify --directory south "${archives[1]}"
