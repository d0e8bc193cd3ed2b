# Studies under each policy and three queries run, and the pages of a validator and a member must equal the commands.
# $inputs holds the questions and each hospital's sums, and the test's browser listens on $browser_port.

# expect_page HOSPITAL [SELECTOR TEXT] waits for TEXT or, without it, until the page equals that hospital's commands.
expect_page() {
  local address verdict
  address=$(sed -n "s/^dashboard_address = '\(.*\)'/\1/p" "$1/config.toml")
  exec 4<> "/dev/tcp/127.0.0.1/$browser_port"
  printf '%s\t' "$PWD" "$1" "$address" "${2:-}" "${3:-}" >&4
  echo >&4
  read -r verdict <&4
  [ "$verdict" = ok ]
}
start_member() {
  fedledger gateway run --directory clinic >> clinic.log 2>&1 &
  echo $! > clinic.pid
  fedledger gateway status --directory clinic --wait > /dev/null
}
init_hospital clinic clinic 7 --member
apply_change add-member clinic/request.json
fedledger genesis export genesis.json --directory north
fedledger genesis install genesis.json --directory clinic --fingerprint "$(fedledger genesis fingerprint genesis.json)"
start_member
add_workstation clinic ct
fedledger hospital enroll clinic.csv --directory clinic --wait
apply_change pause

cat > train.sh << 'END'
printf '\200\0\0\0\0\0\0\0%-128s' \
  '{"__metadata__":{"fedledger.metric.dice":"0.'$$'"},"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
head -c 3 /dev/urandom && printf '\077'
END
hospitals=(north south east clinic)
join_study() {
  for name in "${@:2}"; do fedledger study join "$1" --workstations "$name-ct" --directory "$name"; done
  fedledger study join "$1" --workstations "$2-ct" --directory "$2" --wait
}
create_study() {
  apply_change study "$@" --hospitals north,south,east,clinic --lead north --collusion-limit 1 --model model.safetensors
}
has_rounds() { [ "$(get_field release_count fedledger study show "$1" --directory north)" -ge "$2" ]; }
create_study lung --rounds 4 --set privacy=exact --set norm_limit=4 --set metrics=dice:0:1
create_study liver --set privacy=cohort --set cohort=north-ct,south-ct,east-ct,clinic-ct --set norm_limit=4 \
  --set metrics=dice:0:1
create_study heart --set privacy=differential --set privacy_unit=workstation --set clip_norm=1 --set epsilon=4 \
  --set rounds=200
expect_page clinic '#problem' "read 'fedledger study show heart'"
for name in "${hospitals[@]}"; do
  for study in lung liver heart; do
    printf '[studies.%s]\ncommand = ["sh", "-c", "sh train.sh > $FEDLEDGER_OUTPUT"]\n' $study >> "$name-ct/config.toml"
  done
  for study in cohort noisy; do
    printf '[studies.%s]\ncommand = ["sh", "-c", "cp %s $FEDLEDGER_OUTPUT"]\n' $study "$inputs/$name" >> "$name-ct/config.toml"
  done
  fedledger workstation run --directory "$name-ct" >> "$name-ct.log" 2>&1 &
done
for study in lung heart; do join_study $study "${hospitals[@]}"; done
wait_until has_rounds lung 4
wait_until has_rounds heart 2
fedledger study pause heart --directory north
join_study liver "${hospitals[@]}"
wait_until has_rounds liver 5
fedledger study pause liver --directory north
fedledger study rollback liver best --directory north

create_query() {
  { printf 'name = "%s"\ntraining_time = "1s"\n' "$1"; printf '%s\n' "${@:2}"; cat "$inputs/questions"; } > query.toml
  apply_change query query.toml
}
participants='hospitals = ["north", "south", "east", "clinic"]'
noise=('privacy = "differential"' 'epsilon = 4' 'max_rows = 1000' "$participants")
create_query noisy "${noise[@]}"
join_study noisy "${hospitals[@]}"
fedledger query result noisy --directory clinic --wait > /dev/null
create_query cohort 'privacy = "exact"' "$participants" 'workstations = ["north-ct", "south-ct", "east-ct", "clinic-ct"]'
join_study cohort "${hospitals[@]}"
fedledger query result cohort --directory clinic --wait > /dev/null
create_query declined "${noise[@]}"
join_study declined north clinic
for name in south east; do fedledger study leave declined --directory $name; done
expect_failure 'ended without an answer' fedledger query result declined --directory north --wait

# No agent serves skin, which runs while all studies of west are paused.
create_study skin --set privacy=exact --set check_in_timeout=200ms --set training_time=100ms
join_study skin "${hospitals[@]}"
expect_page north '#problem' 'Rounds aborting: in study skin'
expect_page west '#problem' 'no study of this hospital gets rounds: default is paused'
expect_page west '#own-workstations' 'not in this round'
for name in north clinic; do expect_page $name; done
rollback_round=$(fedledger model list --study liver --directory north --json | sed -n 's/^ *"round": \([0-9]*\).*/\1/p' | sort -n | tail -n 1)
stop_process north
stop_process clinic
start_validator north
start_member
wait_until_ready north
for name in north clinic; do
  expect_page $name
  expect_page $name '#problem' 'Rounds aborting: in study skin'
  expect_page $name '#studies' 'query, ended without an answer'
  expect_page $name '#rounds' "Round $rollback_round ended with a rollback to the model of round"
done
