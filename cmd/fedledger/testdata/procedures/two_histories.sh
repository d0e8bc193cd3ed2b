# "Two certified histories". Three hospitals return to copies of their directories, and run on without west.
for study in default lung; do apply_change pause --study $study; done
for name in "${voters[@]}"; do
  stop_process $name
  cp -Rp $name $name.copy
done
start_validators "${voters[@]}"
for study in default lung; do apply_change resume --study $study; done
# Only the abandoned history has the answer of survey, so that an ended query has a receipt in it.
fedledger study join survey --directory east
expect_answer survey
wait_for_credit default lung
audit_log
stop_validators
for name in "${voters[@]}"; do rm -r $name/data && mv $name.copy/data $name/data; done
start_validators "${voters[@]}"
apply_change settings retained_rounds=3 --study lung
start_validator west
for name in "${validators[@]}"; do wait_until test -f $name/conflict.json; done

# Step 1.
mkdir evidence
for name in "${workstations[@]}"; do mkdir evidence/$name && cp -R $name/{rounds,studies} evidence/$name; done
for study in lung survey; do grep -l '"entry"' evidence/north-ct/studies/$study/rounds/*.json; done

# Steps 3 and 4. The hospitals agree on the history of the three.
stop_validators
run_step 'genesis export' agreed.json --directory north
mv west/data evidence/west-data
run_step 'genesis install' agreed.json --directory west --fingerprint "$(fedledger genesis fingerprint agreed.json)"
for name in "${validators[@]}"; do
  mv $name/conflict.json evidence/$name-conflict.json
  # The test runner fails on any other error in a log.
  edit_file $name.log '/ERROR.*two certified histories/d'
done
start_validators "${validators[@]}"

# Step 5.
for name in "${workstations[@]}"; do
  if wait "$(cat $name.pid)"; then false; fi
  for directory in $name $name/studies/*; do rm -rf "$directory"/{conflict.json,trust.json,rounds}; done
  start_workstation $name
done
for study in default lung; do apply_change resume --study $study; done

# The auditor's copy has the abandoned history.
expect_failure 'rollback|fork' run_step 'audit sync' log --key-directory auditor
mv log evidence
