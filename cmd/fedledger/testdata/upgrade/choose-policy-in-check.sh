# The step that upgrade_test.go inserts into a copy of an archive's check.sh, before its first new round.
id=$(run_fedledger governance propose settings privacy=exact --directory north | awk '$1 == "proposal" { print $2 }')
digest=$(run_fedledger governance show "$id" --directory north | awk '$1 == "digest" { print $2 }')
for hospital in east west; do run_fedledger governance approve "$id" --digest "$digest" --directory "$hospital" > /dev/null; done
run_fedledger governance show "$id" --directory south --wait > /dev/null || exit_with_error "privacy=exact is not applied"
run_fedledger hospital accept-privacy exact --directory south --wait > /dev/null || exit_with_error "south cannot accept"
NEXT_ROUND=$(run_fedledger governance show --directory south | awk '$1 == "round" { print $2 }')
