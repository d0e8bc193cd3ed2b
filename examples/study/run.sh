#!/usr/bin/env bash
# Runs the study of docs/studies.md in a new directory, with four hospitals on this machine: run.sh DIRECTORY.
set -euo pipefail
example_directory=$(cd "$(dirname "$0")" && pwd)
mkdir "${1:?expected the path of a new directory}"
cd "$1"
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
hospitals=(north east south west)
# The four trainers share this machine's cores with each other and with the validators.
export OMP_NUM_THREADS=${OMP_NUM_THREADS:-$((($(getconf _NPROCESSORS_ONLN) + 7) / 8))} OMP_WAIT_POLICY=passive

# approve_proposal ID adds the two approvals that complete the quorum, and waits until the change is applied.
approve_proposal() {
	fedledger governance approve "$1" --directory east >/dev/null
	fedledger governance approve "$1" --directory south >/dev/null
	fedledger governance show "$1" --directory north --wait
}

wait_for_rounds() {
	fedledger validator status --directory north --wait-rounds "$1" --timeout 10m >/dev/null
}

echo "1. Found the consortium"
python "$example_directory/create_model.py" model.safetensors
read -ra ports < <(python -c 'import socket
listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(8)]
print(*(listener.getsockname()[1] for listener in listeners))')
for index in "${!hospitals[@]}"; do
	name=${hospitals[index]}
	address=127.0.0.1:${ports[index]}
	fedledger workstation init --directory "$name-ct" --name "$name-ct" --hospital "$name" --genesis ../genesis.json \
		--max-sample-count 1000 >"$name.csv" 2>>setup.log
	fedledger hospital init --directory "$name" --name "$name" --address "$address" --listen-address "$address" \
		--workstations "$name.csv" >>setup.log
	sed -i.default "s/^dashboard_address = .*/dashboard_address = '127.0.0.1:${ports[index + 4]}'/" "$name/config.toml"
done
fedledger genesis assemble --name "Digit study" --model model.safetensors --set privacy=exact --set round_period=0s \
	--set metrics=accuracy:0.5:1,loss:3:0 --configuration learning_rate=0.002 ./*/request.json >>setup.log
flags=(--fingerprint "$(fedledger genesis fingerprint draft.json)" --model model.safetensors)
for name in "${hospitals[@]}"; do
	fedledger genesis sign draft.json --directory "$name" "${flags[@]}" >"$name.signature"
done
fedledger genesis combine draft.json ./*.signature >>setup.log
for index in "${!hospitals[@]}"; do
	name=${hospitals[index]}
	fedledger genesis install genesis.json --directory "$name" "${flags[@]}" >>setup.log
	fedledger validator run --directory "$name" &>"$name.log" &
	fedledger workstation run --directory "$name-ct" &>"$name-agent.log" &
	FEDLEDGER_DIRECTORY=$name-ct FEDLEDGER_PARTITION_INDEX=$index \
		python "$example_directory/train.py" "$name.fault" >"$name-trainer.log" &
done
echo "The dashboard is at http://127.0.0.1:${ports[4]}"

echo "2. Fine-tune"
fedledger validator status --directory north --wait >/dev/null
wait_for_rounds 3
fedledger model history --directory north

echo "3. Change the learning rate by vote"
fedledger governance propose configuration learning_rate=0.0005 --directory north >/dev/null
approve_proposal 1
wait_for_rounds 1
tail -n 3 west-trainer.log

echo "4. One trainer damages the model, with updates within the limit"
touch west.fault
for _ in {1..10}; do
	wait_for_rounds 1
	history=$(fedledger model history --directory north)
	[[ $history != *ALERT* ]] || break
done
echo "$history"

echo "5. Pause, and roll back to the best model"
fedledger governance propose pause --directory north >/dev/null
approve_proposal 2
rm west.fault
fedledger governance propose rollback best --directory north >/dev/null
approve_proposal 3

echo "6. Export the model, and load it with PyTorch"
fedledger model export final.safetensors --directory north
python "$example_directory/evaluate.py" final.safetensors
