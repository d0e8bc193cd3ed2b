# Runs between docs/operations.md and docs/recovery.md.
voters=(north south-new east)
for name in {north,south,east,central}-ct; do stop_process $name; done
south_key=$(sed -n -E 's/^ *"key": "([^"]*)".*/\1/p' south-new/request.json | head -n 1)
edit_file south-ct/config.toml "s|^hospital_key = .*|hospital_key = '$south_key'|"
create_studies north south-new east central
STUDIES='default lung'
