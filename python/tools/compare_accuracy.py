"""Print the accuracy after each round of plain federated averaging and of a consortium with default settings."""

import argparse
import json
import os
import secrets
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors

import fedledger
from local_consortium import WORKSTATION_COUNT

REPOSITORY = Path(__file__).parents[2]
EXTRA_ROUND_COUNT = 2


class Commands(NamedTuple):
    """The arguments of Python for each step of a task, and their working directory."""

    directory: str
    create: str
    train: str
    evaluate: str


TASKS = {
    "breast_cancer": Commands(
        "examples/breast_cancer", "create_model.py", "-m fedledger.flower client:app", "evaluate.py"
    ),
    "scans": Commands("examples/scans", "create_model.py", "train.py", "evaluate.py"),
    "resnet": Commands("examples/study", "create_model.py", "train.py", "evaluate.py"),
}


def run_plain_round(commands: Commands, round_number: int, global_path: Path, next_path: Path) -> None:
    def train_partition(index: int) -> str:
        variables = {
            "ROUND": round_number,
            "DEADLINE": "inf",
            "SEED": secrets.randbits(32),
            "INPUT": global_path,
            "OUTPUT": next_path.with_name(f"trained-{index}"),
            "PARTITION_INDEX": index,
            "PARTITION_COUNT": WORKSTATION_COUNT,
        }
        environment = os.environ | {f"FEDLEDGER_{name}": str(value) for name, value in variables.items()}
        command = [sys.executable, *commands.train.split()]
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)
        return environment["FEDLEDGER_OUTPUT"]

    with ThreadPoolExecutor() as pool:
        paths = list(pool.map(train_partition, range(WORKSTATION_COUNT)))
    counts = [int(safetensors.safe_open(path, "numpy").metadata()["fedledger.sample_count"]) for path in paths]
    trained_models = [fedledger.load_arrays(path) for path in paths]
    arrays = fedledger.load_arrays(global_path)
    for name, array in arrays.items():
        if np.issubdtype(array.dtype, np.floating):
            mean = np.average([trained[name] for trained in trained_models], axis=0, weights=counts)
            arrays[name] = mean.astype(array.dtype)
    fedledger.save_model(arrays, next_path)


def compare_task(commands: Commands, round_count: int, demo_flags: list[str], directory: Path) -> None:
    def measure_accuracy(path: Path) -> str:
        output = subprocess.check_output([sys.executable, *commands.evaluate.split(), path])
        return f"{100 * json.loads(output)['accuracy']:5.1f}"

    plain_paths = [directory / f"plain-{number}" for number in range(round_count + 1)]
    ledger_paths = [directory / f"ledger-{number}" for number in range(round_count + EXTRA_ROUND_COUNT + 1)]
    subprocess.run([sys.executable, *commands.create.split(), plain_paths[0]], check=True)
    # The first workstation saves the result of the previous round.
    script = '[ "$FEDLEDGER_PARTITION_INDEX" != 0 ] || cp "$FEDLEDGER_INPUT" "$0/ledger-$((FEDLEDGER_ROUND - 1))"; "$@"'
    flags = [f"--model={plain_paths[0]}", f"--rounds={len(ledger_paths) - 1}", f"--output={ledger_paths[-1]}"]
    trainer = ["sh", "-c", script, str(directory), sys.executable, *commands.train.split()]
    with ThreadPoolExecutor(WORKSTATION_COUNT) as pool:
        demo = pool.submit(subprocess.check_output, ["fedledger", "demo", *flags, *demo_flags, "--", *trainer])
        for number in range(1, round_count + 1):
            run_plain_round(commands, number, plain_paths[number - 1], plain_paths[number])
        print("plain    ", *pool.map(measure_accuracy, plain_paths[1:]), flush=True)
        demo.result()
        print("fedledger", *pool.map(measure_accuracy, ledger_paths[1:]), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to `fedledger demo`.")
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("--rounds", type=int, default=5, help=f"the consortium gets {EXTRA_ROUND_COUNT} more")
    arguments, demo_flags = parser.parse_known_args()
    commands = TASKS[arguments.task]
    os.chdir(REPOSITORY / commands.directory)
    with tempfile.TemporaryDirectory() as directory:
        compare_task(commands, arguments.rounds, demo_flags, Path(directory))


if __name__ == "__main__":
    main()
