# "The ordered halt", while a round of lung is stuck in recovery. make test-upgrade replaces the binaries instead of
# ending the halt.
stall_lung
STUDY=lung
approve_step() {
  approve_proposal "$(get_field id run_step "$1" --directory north)" "${voters[@]}"
}
approve_step 'governance propose halt'
approve_step 'governance propose pause --study STUDY'
for name in "${validators[@]}"; do
  wait_until expect_output 'this process is ready' run_step 'validator status' --directory $name
done
for name in "${validators[@]}"; do
  fedledger validator backup $name.zip --plaintext --allow-missing-models --directory $name
done
stop_validators
start_validators "${validators[@]}"
for name in "${voters[@]}"; do run_step 'governance end-halt' --directory $name; done
wait_until expect_output paused fedledger study show lung --directory north
apply_change model lung.safetensors --study lung
apply_change resume --study lung
