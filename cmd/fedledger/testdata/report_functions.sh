# Functions for the scripts of credit_report_test.go, which all have the member "clinic".

start_gateway() { fedledger gateway run --directory "$1" >> "$1.log" 2>&1 & echo $! > "$1.pid"; }

# enable_dashboard DIRECTORY PORT_OFFSET applies from the next start.
enable_dashboard() { edit_file "$1/config.toml" "s/^dashboard_address = .*/dashboard_address = '127.0.0.1:$((PORT + $2))'/"; }

# sum_metric DIRECTORY PREFIX prints the sum of the series that begin with PREFIX, or nothing without one.
sum_metric() (
  exec 3<> "/dev/tcp/127.0.0.1/$(sed -n -E "s/^dashboard_address = .*:([0-9]+).*/\1/p" "$1/config.toml")"
  printf 'GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n' >&3
  awk -v prefix="fedledger_$2" 'index($0, prefix) == 1 { sum += $NF } END { print sum }' <&3
)

has_metric() { [ "$(sum_metric "$1" "$2")" = "$3" ]; }

get_round() { get_field round fedledger validator status --directory north; }

add_workstation clinic ct
add_workstation clinic mri
init_hospital clinic clinic 8 --member --sample-quota 2000
fedledger genesis install genesis.json --directory clinic --fingerprint $fingerprint
apply_change add-member clinic/request.json
start_gateway clinic
wait_until_ready clinic
fedledger hospital enroll clinic.csv --directory clinic --wait
for name in clinic-{ct,mri}; do start_workstation $name; done
