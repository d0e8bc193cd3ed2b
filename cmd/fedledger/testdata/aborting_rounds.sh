# One workstation is too few for a round of the study "default".
has_abort_warning() { fedledger doctor --directory north | grep -E 'warning +study +"default" .*aborted' > /dev/null; }
apply_change settings check_in_timeout=200ms
if has_abort_warning; then exit 1; fi # That round has only ended for the change.
start_workstation north-ct
wait_until grep 'round ended.* outcome=aborted.* workstations checked in' north.log
has_abort_warning
stop_process north-ct
apply_change pause
if has_abort_warning; then exit 1; fi
