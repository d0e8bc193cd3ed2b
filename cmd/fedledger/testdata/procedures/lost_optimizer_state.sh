# "The optimizer state is lost", whose first step is the last of "A round is stalled".
stall_lung
read_study "the optimizer's state"
expect_output '^study of the round +lung$' run_step 'validator status' --directory north
FILE=exported.safetensors
decide_step 'governance propose pause --study STUDY'
run_step 'model export FILE --study STUDY' --directory north
decide_step 'governance propose model FILE --study STUDY'
decide_step 'governance propose resume --study STUDY'
audit_log
expect_output '"outcome":"failed".*"study":1\b' cat log/entries.jsonl
