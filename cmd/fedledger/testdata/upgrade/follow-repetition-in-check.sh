# The step that upgrade_test.go inserts into a copy of an archive's check.sh, before it requires a published round.
# The trainer's random weights can exceed the adaptive limit. The ledger then repeats the round with the same updates.
repetition="\"outcome\":\"aborted\",\"contribution_count\":$#,.*\"repeated\":true"
while grep -q "\"round_result\",\"round\":$round,$repetition" audit-log/entries.jsonl; do round=$((round + 1)); done
