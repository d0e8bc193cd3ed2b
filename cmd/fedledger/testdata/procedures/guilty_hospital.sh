# "A hospital is found guilty", for the second workstation of north in the study lung.
apply_change settings mask_layer_count=2 --study lung
fedledger hospital enroll north.csv --restore-key "$(grep north-mri north.csv | cut -d , -f 2)" --directory north --wait
send-garbage north-mri lung

LOG=log
has_verdict() {
  run_step 'audit sync LOG' --key-directory auditor && grep '"type":"verdict"' log/entries.jsonl > verdict.json
}
wait_until has_verdict
run_step 'audit verify LOG' --genesis genesis.json
WORKSTATION=$(sed -E 's/.*"workstation":"([^"]*)".*/\1/' verdict.json)
NAME=$(sed -E 's/.*"hospital":"([^"]*)".*/\1/' verdict.json)
[ "$WORKSTATION $NAME" = 'north-mri north' ]
expect_output "\"type\":\"round_result\",$(grep -o '"round":[0-9]*,' verdict.json).*\"study\":1\b" cat log/entries.jsonl
STUDY=lung
run_step 'hospital revoke WORKSTATION' --directory north --wait
run_step 'model history --study STUDY' --directory north
decide_step 'governance propose resume-hospital NAME'
decide_step 'governance propose settings mask_layer_count=1 --study STUDY'
