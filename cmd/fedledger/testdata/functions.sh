# Functions for the scripts beside this file, which run after the founding steps of docs/operations.md.

# expect_output PATTERN COMMAND... requires success and output that matches PATTERN.
expect_output() {
  local output
  output=$("${@:2}")
  grep -E -e "$1" <<< "$output" || { echo "output is: $output"; return 1; }
}

# expect_failure PATTERN COMMAND... requires a failure and output that matches PATTERN.
expect_failure() {
  local output
  if output=$("${@:2}" 2>&1); then echo "unexpected success: $output"; return 1; fi
  grep -E -e "$1" <<< "$output" || { echo "output is: $output"; return 1; }
}

wait_until() { until "$@"; do sleep 0.1; done; }

# get_field NAME COMMAND... prints a top-level field of the command's JSON output.
get_field() { "${@:2}" --json | sed -n -E "s/^  \"$1\": \"?([^\",]*).*/\1/p"; }

# approve_proposal ID PROPOSER APPROVER... approves the proposal by the digest that its proposer sees.
approve_proposal() {
  local digest name
  digest=$(get_field digest fedledger governance show "$1" --directory "$2")
  for name in "${@:3}"; do fedledger governance approve "$1" --digest "$digest" --directory "$name"; done
}

# apply_change CHANGE... has the first of $voters propose, the others approve, and waits until all have applied it.
apply_change() {
  local id
  id=$(get_field id fedledger governance propose "$@" --directory "${voters[0]}")
  approve_proposal "$id" "${voters[@]}"
  local name
  for name in "${voters[@]}"; do fedledger governance show "$id" --directory "$name" --wait; done
}

wait_until_ready() { for name in "$@"; do fedledger validator status --directory "$name" --wait > /dev/null; done; }

# edit_file PATH EXPRESSION applies a sed expression in place.
edit_file() { sed -e "$2" "$1" > "$1.new" && mv "$1.new" "$1"; }

# is_credited WORKSTATION reports that its latest round with a result has credited it.
is_credited() { fedledger workstation status --directory "$1" --last 2 | grep -E 'finalized .*published' > /dev/null; }

audit_log() {
  fedledger audit sync log --genesis genesis.json --key-directory auditor "$@"
  fedledger audit verify log --genesis genesis.json
}

voters=(north south east)
wait_until_ready north south east west
