# $inputs holds the questions, each hospital's sums, and the expected export of their totals.
write_query() { { printf 'name = "%s"\n' "$1"; printf '%s\n' "${@:2}"; cat "$inputs/questions"; } > "$1.toml"; }
join_study() {
  for name in "${@:3}"; do fedledger study join "$1" --directory "$name"; done
  fedledger study join "$1" --directory "$2" --wait
}
# start_agent STUDY HOSPITAL SCRIPT
start_agent() { fedledger workstation run --directory "$2-ct" --study "$1" -- sh -c "$3" >> "$2-ct.log" 2>&1 & }
send_sums() { for name in "${@:2}"; do start_agent "$1" "$name" "cp '$inputs/$name' \"\$FEDLEDGER_OUTPUT\""; done; }
lacks_west() { (expect_failure 'no answer yet.* missing is west-ct' fedledger query result cohort --directory north); }
cohort='workstations = ["north-ct", "south-ct", "east-ct", "west-ct"]'

# An exact query releases nothing while one workstation refuses its rows.
apply_change settings mask_layer_count=2 investigation_interval=1 check_in_timeout=2s
write_query cohort 'privacy = "exact"' 'training_time = "1s"' "$cohort"
expect_output 'question survival +survival of days, died = 1 by arm' \
  fedledger governance propose query cohort.toml --directory north
approve_proposal 2 "${voters[@]}"
for name in north south east west; do fedledger governance show 2 --directory $name --wait; done
apply_change settings check_in_timeout=2s --study cohort
join_study cohort north south east west
send_sums cohort north south east
start_agent cohort west "test -e '$PWD/corrected' && exec cp '$inputs/west' \"\$FEDLEDGER_OUTPUT\"; echo row 17 >&2; exit 1"
wait_until lacks_west
expect_output 'row 17' fedledger workstation status --study cohort --directory west-ct
touch corrected
fedledger query result cohort --directory south --wait --csv --unsuppressed | cmp - "$inputs/expected"
expect_output ',count,1405,1400,1409,' fedledger query result cohort --directory east --csv
expect_output '"min_cell_size": 10' fedledger query result cohort --key-directory west-ct --json
expect_failure 'is no query' fedledger query result default --directory north

# Without west, an exact answer would give west's sums. A lead asks with noise instead, and needs no vote.
write_query three 'privacy = "exact"' 'hospitals = ["north", "south", "east"]'
expect_failure 'could expose a hospital' fedledger governance propose query three.toml --directory north
apply_change study trial --hospitals north,south,east --lead north --collusion-limit 1 --model model.safetensors \
  --set privacy=exact --delegate-queries 1
join_study trial north south east
write_query noisy 'privacy = "differential"' 'epsilon = 1' 'max_rows = 1000' 'study = "trial"' 'model = "current"' \
  'training_time = "2s"'
expect_failure 'the lead of study "trial" is "north"' fedledger governance propose query noisy.toml --as-lead --directory south
fedledger governance propose query noisy.toml --as-lead --directory north
join_study noisy north south east
send_sums noisy north south east
deviation=$(get_field noise_deviation fedledger query result noisy --directory north --wait)
# 22 tensors share the budget, and the noise of 3 hospitals covers 0.85 · 2 of them: 4.045 · √22 · √(3 / 1.7).
[[ $deviation == 25.* ]]
expect_output 'query noisy over 3 workstations' fedledger query result noisy --directory east
expect_failure not_joined fedledger query result noisy --directory west

# An auditor gets the same answer from the exported totals and the log, and none from other totals.
fedledger model export totals.safetensors --study cohort --directory north
fedledger audit sync log --genesis genesis.json --key-directory auditor
fedledger audit query totals.safetensors log --genesis genesis.json --csv --unsuppressed | cmp - "$inputs/expected"
expect_output 'query cohort over 4 workstations' fedledger audit query totals.safetensors log --genesis genesis.json
expect_failure 'the log has no such model' fedledger audit query "$inputs/north" log --genesis genesis.json
expect_failure 'expected the result of a query' fedledger audit query model.safetensors log --genesis genesis.json
