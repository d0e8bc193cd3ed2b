# Three hospitals return to copies of their directories and run on without the fourth.
for name in north south east; do
  stop_process $name
  cp -Rp $name $name.copy
  start_validator $name
done
for name in north-mri {north,south,east,west}-ct; do
  cp -Rp $name $name.copy
  start_workstation $name
done
fedledger validator status --directory west --wait-rounds 2
for name in north-mri {north,south,east,west}-ct north south east west; do stop_process $name; done
for name in north south east north-mri {north,south,east,west}-ct; do rm -r $name && mv $name.copy $name; done
for name in north south east; do start_validator $name; done
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory north --wait-rounds 1
for name in north-mri {north,south,east,west}-ct; do stop_process $name; done

# Both sides halt, keep the evidence and say why.
edit_file west/config.toml "s/^dashboard_address = .*/dashboard_address = '127.0.0.1:$((PORT + 7))'/"
start_validator west
for name in north south east west; do wait_until test -f $name/conflict.json; done
get_page() { (exec 3<> "/dev/tcp/127.0.0.1/$((PORT + 7))" && printf 'GET %s HTTP/1.0\r\nHost: localhost\r\n\r\n' "$1" >&3 && cat <&3); }
expect_output '^fedledger_history_conflict 1' get_page /metrics
expect_output 'two certified histories' get_page /api/state
expect_output 'contradicts the own log' fedledger validator status --directory west
for name in north south east west; do
  stop_process $name
  expect_failure 'two certified histories' fedledger doctor --directory $name
  # The test runner fails on any other error in a log.
  grep -q 'ERROR.*two certified histories' $name.log
  edit_file $name.log '/ERROR.*two certified histories/d'
done

# The hospitals agree on the log of the three, as docs/recovery.md describes.
mv west/data west/data.kept
for name in north south east west; do mv $name/conflict.json $name/conflict.kept.json; done
for name in north south east west; do start_validator $name; done
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
fedledger validator status --directory west --wait-rounds 1
