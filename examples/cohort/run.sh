#!/usr/bin/env bash
# Asks the queries of docs/queries.md in a new directory, with four hospitals on this machine: run.sh DIRECTORY.
# It needs `pip install 'fedledger[statistics]' lifelines scikit-learn`, and exits with 0 only if all answers are right.
set -euo pipefail
example_directory=$(cd "$(dirname "$0")" && pwd)
mkdir "${1:?expected the path of a new directory}"
cd "$1"
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
hospitals=(north east south west)

# ask_query ID NAME HOSPITALS COMMAND... takes a query from its proposal to its answer. COMMAND gets a table's path.
ask_query() {
	local name agents=()
	fedledger governance propose query "$example_directory/$2.toml" --directory north
	fedledger governance approve "$1" --directory east >/dev/null
	fedledger governance approve "$1" --directory south >/dev/null
	for name in $3; do
		fedledger governance show "$1" --directory "$name" --wait >/dev/null
		if [[ $4 == fedledger-statistics ]]; then
			fedledger study show "$2" --directory "$name" --json | fedledger-statistics "$name"-patients.* --check -
		fi
		[[ $name == north ]] || fedledger study join "$2" --directory "$name" &>>setup.log
	done
	fedledger study join "$2" --directory north --wait &>>setup.log
	for name in $3; do
		fedledger workstation run --directory "$name-registry" --study "$2" -- "${@:4}" "$PWD/$name"-patients.* \
			&>>"$name-agent.log" &
		agents+=($!)
	done
	fedledger query result "$2" --directory north --wait
	fedledger query result "$2" --directory north --json --unsuppressed >"$2.json"
	fedledger query result "$2" --directory north --csv >"$2-export.csv"
	wait "${agents[@]}"
}

echo "1. Divide the patients, and found the consortium"
python "$example_directory/create_data.py"
read -ra ports < <(python -c 'import socket
listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(8)]
print(*(listener.getsockname()[1] for listener in listeners))')
for index in "${!hospitals[@]}"; do
	name=${hospitals[index]}
	address=127.0.0.1:${ports[index]}
	fedledger workstation init --directory "$name-registry" --name "$name-registry" --hospital "$name" \
		--genesis ../genesis.json --max-sample-count 1000 >"$name.csv" 2>>setup.log
	fedledger hospital init --directory "$name" --name "$name" --address "$address" --listen-address "$address" \
		--workstations "$name.csv" >>setup.log
	sed -i.default "s/^dashboard_address = .*/dashboard_address = '127.0.0.1:${ports[index + 4]}'/" "$name/config.toml"
done
# Nobody trains the model here, and the short timeout ends its empty rounds early.
fedledger genesis assemble --name "Lung cancer registry" --model model.safetensors --set privacy=exact \
	--set check_in_timeout=3s ./*/request.json >>setup.log
flags=(--fingerprint "$(fedledger genesis fingerprint draft.json)" --model model.safetensors)
for name in "${hospitals[@]}"; do
	fedledger genesis sign draft.json --directory "$name" "${flags[@]}" >"$name.signature" 2>>setup.log
done
fedledger genesis combine draft.json ./*.signature >>setup.log
for name in "${hospitals[@]}"; do
	fedledger genesis install genesis.json --directory "$name" "${flags[@]}" >>setup.log
	fedledger validator run --directory "$name" &>"$name.log" &
done
for name in "${hospitals[@]}"; do fedledger validator status --directory "$name" --wait >/dev/null; done
echo "The dashboard is at http://127.0.0.1:${ports[4]}"

echo "2. Describe the cohort"
ask_query 1 cohort "${hospitals[*]}" fedledger-statistics

echo "3. Evaluate the consortium's model"
ask_query 2 evaluation "${hospitals[*]}" python "$example_directory/predict.py"

echo "4. Count the patients of three hospitals, with differential privacy"
ask_query 3 private "north east south" fedledger-statistics

echo "5. Compare with the pooled rows"
python "$example_directory/compare.py"
