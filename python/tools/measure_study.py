"""Time the commands of a study with a large model on four local hospitals."""

import argparse
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import fedledger
from local_consortium import WORKSTATION_COUNT, run_consortium


def time_commands(consortium: Path) -> None:
    for hospital, command in (
        (0, "model history"),
        (0, "model export best.safetensors --best"),
        (0, "governance propose rollback 1"),
        (1, "governance approve 1"),
        (2, "governance approve 1"),
        (0, "governance propose configuration learning_rate=0.1"),
    ):
        arguments = ["fedledger", *command.split(), "--directory", str(Path("hospitals", str(hospital)))]
        durations = []
        # A hospital may have only one open rollback.
        for _ in range(3 if command.startswith("model") else 1):
            start = time.monotonic()
            subprocess.run(arguments, cwd=consortium, stdout=subprocess.DEVNULL, check=True)
            durations.append(time.monotonic() - start)
        print(f"{command}: {max(durations):.2f} s", flush=True)


def run_trainer(directory: Path, index: int) -> None:
    for task in fedledger.receive_tasks(directory, connect_timeout=120):
        if index == 0:
            print(f"round {task.round_number}: model {task.model_digest:.12}, {task.applied_round_count} applied")
        if index == 0 and task.round_number == 2:
            time_commands(directory.parents[1])
        arrays = task.get_arrays()
        arrays["weight"] += 1e-5
        task.send(arrays, sample_count=100, metrics={"accuracy": 0.5})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=100_000_000)
    parser.add_argument("--optimizer", default="fedadam")
    options = parser.parse_args()
    flags = ["--rounds=3", "--set=metrics=accuracy:0:1", f"--set=server_optimizer={options.optimizer}"]
    with tempfile.TemporaryDirectory() as temporary_directory, ThreadPoolExecutor(WORKSTATION_COUNT) as executor:
        model_path = Path(temporary_directory, "model.safetensors")
        fedledger.save_model({"weight": np.zeros(options.parameters, np.float32)}, model_path)
        with run_consortium(model_path, *flags) as directories:
            list(executor.map(run_trainer, directories, range(WORKSTATION_COUNT)))


if __name__ == "__main__":
    main()
