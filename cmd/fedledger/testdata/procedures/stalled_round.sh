# "A round is stalled". Step 1: two hospitals are down.
DIRECTORY=north
wait_until run_step 'doctor --directory DIRECTORY'
for name in east west; do stop_process $name; done
findings=$(expect_failure . run_step 'doctor --directory DIRECTORY')
for name in east west; do expect_output "FAIL.*$name|warn.*$name" echo "$findings"; done
start_validators east west
wait_for_credit lung

# Step 2: a study is paused.
apply_change pause --study lung
STUDY=lung
expect_output 'paused' run_step 'study show STUDY' --directory north
apply_change pause
expect_output 'paused' run_step 'governance show' --directory north
for study in default lung; do apply_change resume --study $study; done
