# Functions for the studies of a consortium of protocol 5: lung is exact, liver has a cohort, and brain has noise.
participants=(north south east)
studies=(lung liver brain)
get_release_count() { get_field release_count fedledger study show "$1" --directory south; }
has_releases() { (($(get_release_count "$1") >= $2)); }

# An agent has its directory to itself, so the consortium's own model pauses while the studies train.
pause_founding_study() {
  local voters=("${participants[@]}") name
  apply_change pause
  for name in "${participants[@]}"; do stop_process "$name-ct"; done
}
resume_founding_study() {
  local voters=("${participants[@]}") name
  for name in "${participants[@]}"; do start_workstation "$name-ct"; done
  apply_change resume
}

# start_study_agents STUDY COMMAND...
start_study_agents() {
  local name
  for name in "${participants[@]}"; do
    "$binary" workstation run --directory "$name-ct" --study "$1" -- "${@:2}" >> "$name-$1.log" 2>&1 &
    echo $! > "$name-$1.pid"
  done
}

# train_study STUDY RELEASE_COUNT resumes STUDY, and pauses it after at least RELEASE_COUNT further releases.
train_study() {
  local name target_count=$(($(get_release_count "$1") + $2))
  start_study_agents "$1" sh train.sh none
  fedledger study resume "$1" --directory north
  wait_until has_releases "$1" $target_count
  fedledger study pause "$1" --directory north
  for name in "${participants[@]}"; do stop_process "$name-$1" && rm "$name-$1.pid"; done
}

# describe_studies prints what an upgrade must not change.
describe_studies() {
  local study
  for study in "${studies[@]}"; do
    get_release_count "$study"
    get_field terms_digest fedledger study show "$study" --directory south
    fedledger model export "$study.safetensors" --study "$study" --directory east > /dev/null
    cksum "$study.safetensors" && rm "$study.safetensors"
    fedledger audit statement log --study "$study" --genesis genesis.json | cut -d , -f 1-3
  done
  fedledger audit verify log --genesis genesis.json | grep -o 'epsilon [0-9.]* at delta'
  fedledger query result census --directory south --csv --unsuppressed | grep -o ',count,75,'
}

create_studies() {
  local voters=("${participants[@]}") name study
  local terms=(--model model.safetensors --hospitals north,south,east --lead north --collusion-limit 1 --rounds 100
    --set training_time=1s)
  pause_founding_study
  apply_change study lung "${terms[@]}" --set privacy=exact --set metrics=accuracy:0:1 \
    --configuration rate=1e-3 --delegate rate=1e-5:1e-2
  apply_change study liver "${terms[@]}" --set privacy=cohort --set norm_limit=4
  apply_change study brain "${terms[@]}" --set privacy=differential --set privacy_unit=workstation --set clip_norm=1 \
    --set epsilon=8
  cat > census.toml << 'END'
name = "census"
privacy = "exact"
hospitals = ["north", "south", "east"]
workstations = ["north-ct", "south-ct", "east-ct"]
training_time = "1s"
[[questions]]
kind = "count"
END
  for study in "${studies[@]}"; do
    fedledger study join $study --directory north --wait
    fedledger study pause $study --directory north
    fedledger study join $study --directory south --workstations south-ct
    fedledger study join $study --directory east --wait
    train_study $study 2
  done
  apply_change query census.toml
  for name in "${participants[@]}"; do fedledger study join census --directory "$name" --wait; done
  local header='{"table0.count":{"dtype":"I64","shape":[],"data_offsets":[0,8]}}'
  printf '\100\0\0\0\0\0\0\0%-64s\031\0\0\0\0\0\0\0' "$header" > sums.safetensors
  start_study_agents census sh -c 'cp sums.safetensors "$FEDLEDGER_OUTPUT"'
  fedledger query result census --directory north --wait
  for name in "${participants[@]}"; do stop_process "$name-census" || true; rm "$name-census.pid"; done
  audit_log
  describe_studies > old-studies.txt
  resume_founding_study
}

# check_studies follows the upgrade. No hospital joins again.
check_studies() {
  local study
  audit_log
  describe_studies | diff old-studies.txt -
  pause_founding_study
  for study in "${studies[@]}"; do train_study $study 1; done
  resume_founding_study
}
