# West gets more idle connections than it has descriptors, on its validator's port and on its dashboard's.
for name in north-mri {north,south,east,west}-ct; do start_workstation $name; done
stop_process west
(ulimit -n 256 && exec fedledger validator run --directory west >> west.log 2>&1) &
wait_until_ready west
for _ in {1..300}; do exec {idle}<> "/dev/tcp/127.0.0.1/$((PORT + 4))" {idle}<> "/dev/tcp/127.0.0.1/$((PORT + 20))"; done
fedledger validator status --directory west --wait-rounds 2 --timeout 60s
if grep 'too many open files' west.log; then exit 1; fi
