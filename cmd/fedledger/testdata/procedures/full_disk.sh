# "The disk is full". A limit on the size of a file makes the writes of east fail.
stop_process east
(ulimit -f 16 && exec fedledger validator run --directory east) 2>&1 | cat > full-disk.txt && false
grep 'storage failure' full-disk.txt
mkdir larger-disk
mv east/data larger-disk
edit_file east/config.toml "s|^data_directory = .*|data_directory = '$PWD/larger-disk/data'|"
start_validator east
run_step 'validator status --wait' --directory east
wait_until expect_output 'ok +stored data' fedledger doctor --directory east
