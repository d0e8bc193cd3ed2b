# "The current model is lost". Each step follows a loss of the current model of lung at every validator.
FILE=exported.safetensors
lose_model() {
  apply_change pause --study lung
  rm -f $FILE && fedledger model export $FILE --study lung --directory north
  lose_artifacts "$(list_digests model_digest | tail -n 1)"
}
resume_without_model() {
  start_validators "$@"
  # The loss shows while the rounds are those of another study.
  read_study 'the current model'
  apply_change resume --study lung
}

# Step 1.
lose_model
cp kept-blobs/* west/data/blobs
resume_without_model north south east
start_validators west
wait_for_credit lung

# Step 2.
lose_model
resume_without_model "${validators[@]}"
ID=$(get_field id run_step 'governance propose model FILE --study STUDY' --directory north)
wait_for_credit lung
run_step 'governance withdraw ID' --directory north

# Step 3.
lose_model
resume_without_model "${validators[@]}"
DIGEST=$(run_step 'model list --study STUDY' --directory north | awk '/initial/ { print $3 }')
decide_step 'governance propose pause --study STUDY'
decide_step 'governance propose rollback DIGEST --study STUDY'
decide_step 'governance propose resume --study STUDY'
