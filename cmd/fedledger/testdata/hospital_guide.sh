# Four hospitals follow docs/hospital.md. North enrolls 40 workstations, and encrypts its keys and backups.
unset HTTPS_PROXY https_proxy
hospitals=([1]=north south east west)

# run_on NAMESPACE DIRECTORY COMMAND... runs a program or a documented step on one machine.
run_on() { mkdir -p "$2" && (cd "$2" && ip netns exec "$1" bash -ec 'NAMES=(${NAME_LIST:-}); "$@"' bash "${@:3}"); }
run_on_validator() { run_on "validator-$1" "${hospitals[$1]}" "${@:2}"; }
export -f run_{init,sign,install,start,invite,join}_step

cat > train.sh <<'END'
sleep 0.2
printf '\066\0\0\0\0\0\0\0{"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}'
head -c 3 /dev/urandom && printf '\077'
END
sh train.sh > model.safetensors

create_wide_area_network
for index in 1 2 3 4; do
  create_hospital_network $index
  add_documented_rules $index
  HOSPITAL=${hospitals[index]} HOST=10.$index.1.2 run_on_validator $index run_init_step
  sed -i "s/^dashboard_address = .*/dashboard_address = ''/" "${hospitals[index]}/validator/config.toml"
done

# From here on, north's keys and those of all workstations are encrypted, and the other validators' are not.
recipient=$(fedledger encryption init recovery.key)
fedledger encryption init machine.key
export FEDLEDGER_ENCRYPTION_KEY_FILE=$PWD/machine.key
fedledger encryption apply --directory north/validator

fedledger genesis assemble --name guide --model model.safetensors --set privacy=exact \
  --set round_period=0s --set check_in_timeout=2s \
  --set submit_timeout=5s --set grace_period=1s ./*/validator/request.json
export FINGERPRINT=$(fedledger genesis fingerprint draft.json)
for index in 1 2 3 4; do
  cp draft.json model.safetensors "${hospitals[index]}"
  run_on_validator $index run_sign_step
done
fedledger genesis combine draft.json ./*/signature.json
for index in 1 2 3 4; do
  cp genesis.json "${hospitals[index]}"
  run_on_validator $index run_install_step
  run_on_validator $index run_start_step > "${hospitals[index]}.log" 2>&1 &
done

# enroll_workstations INDEX NAME... has all workstations join at once.
enroll_workstations() {
  local log=invite-$1.log name pid pids
  run_on_validator "$1" fedledger validator status --directory validator --wait
  NAME_LIST=${*:2} run_on_validator "$1" run_invite_step > "$log" 2>&1 &
  pids=($!)
  until grep -s -q 'workstation join' "$log"; do kill -0 "${pids[0]}" && sleep 0.1 || return; done
  for name in "${@:2}"; do
    INVITATION=$(sed -n 's/.*workstation join //p' "$log") NAME=$name run_on "workstations-$1" "$name" run_join_step &
    pids+=($!)
  done
  for pid in "${pids[@]:1}" "${pids[0]}"; do wait "$pid"; done
}
enroll_workstations 1 north-{1..40}
for index in 2 3 4; do enroll_workstations $index "${hospitals[index]}-1"; done
[ "$(run_on_validator 1 fedledger hospital workstations --directory validator | grep -c ' 5000 .*false')" = 40 ]
NAME_LIST=north-41 expect_failure '205000 samples' run_on_validator 1 run_invite_step

for index in 1 2 3 4; do
  name=${hospitals[index]}-1
  run_on workstations-$index "$name" fedledger workstation run --directory workstation -- \
    sh -c 'sh ../train.sh > "$FEDLEDGER_OUTPUT"' > "$name.log" 2>&1 &
done

# The firewall admits a workstation to its own validator, and drops its packets to another.
open_connection() { ip netns exec "$1" timeout "$3" bash -c ": > /dev/tcp/$2/7400" || echo "exit code $?"; }
[ "$(open_connection workstations-1 10.1.1.2 60)" = '' ]
[ "$(open_connection workstations-1 10.2.1.2 1)" = 'exit code 124' ]

has_credit() { fedledger workstation status --directory "$1" | grep -E 'finalized .*published' > /dev/null; }
for name in "${hospitals[@]}"; do wait_until has_credit "$name-1/workstation"; done
run_on_validator 1 fedledger validator status --directory validator --wait-rounds 1
expect_output '4 of 4 validators are reachable' run_on_validator 1 fedledger doctor --directory validator

expect_failure 'must be stopped' fedledger encryption apply --directory north/validator
fedledger validator backup backup.age --directory north/validator --recipient "$recipient"
for path in backup.age north/validator/keys/* north-1/workstation/identity.key; do
  [ "$(head -n 1 "$path")" = age-encryption.org/v1 ]
done
FEDLEDGER_ENCRYPTION_KEY_FILE=recovery.key fedledger validator export-log log --backup backup.age
fedledger audit statement log --genesis genesis.json > statement.csv
