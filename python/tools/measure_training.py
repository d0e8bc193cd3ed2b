"""Measure what receiving and sending a model costs a Python trainer and its agent, on Linux.

Workstation 0 is measured. It sends after the roster is sealed and the others have their receipts, so that it waits for
no other workstation. `receipt_s` runs from the end of training to the saved receipt. `agent_cpu_s` and `python_cpu_s`
cover a whole round; for a command, the latter includes the start of the interpreter and of its supervisor.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import numpy as np

import fedledger
from local_consortium import run_consortium

TENSOR_COUNT = 100
ROW_FORMAT = "{:>9}  {:>11}  {:>6}  {:>8}  {:>10}  {:>12}  {:>12}  {:>13}  {:>14}"
POLL_SECONDS = 0.005
# The first limits follow the values. A larger step would repeat a round, in which no trainer would read the gate.
VALUE_DEVIATION, STEP_DEVIATION = 0.05, 5e-5


def draw_tensor(element_count: int, deviation: float) -> fedledger.Array:
    return deviation * np.random.default_rng().standard_normal(element_count, np.float32)


class Trainer:
    """Runs in a process of its own. Workstation 0 returns its model once it can read a line from the FIFO `gate`."""

    def __init__(self, gate: str) -> None:
        self.gate = Path(gate) if os.environ["FEDLEDGER_PARTITION_INDEX"] == "0" else None

    def train_arrays(self, arrays: list[fedledger.Array]) -> list[fedledger.Array]:
        step = draw_tensor(arrays[0].size, STEP_DEVIATION)
        for array in arrays:
            array += step
        if self.gate:
            self.gate.read_text()
        return arrays

    def run_task(self, task: fedledger.Task) -> None:
        task.send(self.train_arrays(list(task.get_arrays().values())), sample_count=1)

    def run_flower(self) -> None:
        from flwr.client import NumPyClient

        from fedledger.flower import Adapter

        train_arrays = self.train_arrays

        class Client(NumPyClient):  # type: ignore[misc,unused-ignore]
            def fit(self, parameters: Any, config: Any) -> Any:
                return train_arrays(parameters), 1, {}

        fedledger.run_trainer(Adapter(Client()).run_task)


def find_agent_process(directory: Path) -> Path:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if f"workstation\0run\0--directory\0{directory}\0".encode() in (process / "cmdline").read_bytes():
                return process
    raise RuntimeError(f"no agent runs in {directory}")


def read_cpu_seconds(process: Path, *, of_children: bool = False) -> float:
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[13:15] if of_children else fields[11:13])) / os.sysconf("SC_CLK_TCK")


def read_peak_memory_bytes(process: Path) -> int:
    return 1024 * int((process / "status").read_text().partition("VmHWM:")[2].split()[0])


def wait_for_receipts(directories: list[Path], round_number: int, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    for directory in directories:
        path = directory / f"rounds/{round_number:09}.json"
        while not (path.exists() and "receipt" in json.loads(path.read_text())):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path} has no receipt after {timeout_seconds} s")
            time.sleep(POLL_SECONDS)


def measure_model(interface: str, parameter_count: int, arguments: argparse.Namespace, work_directory: Path) -> None:
    model_path = work_directory / "model.safetensors"
    values = draw_tensor(parameter_count // TENSOR_COUNT, VALUE_DEVIATION)
    fedledger.save_model([values.astype(arguments.dtype) for _ in range(TENSOR_COUNT)], model_path)
    gate = work_directory / "gate"
    os.mkfifo(gate)
    command = [sys.executable, __file__, "--interface", interface, "--trainer-gate", str(gate)]
    is_command = interface == "command"
    # Round 1 only teaches the agents their sample counts, and the last round keeps them alive for the readings.
    flags = ["--rounds", str(arguments.rounds + 2), *(f"--set={setting}" for setting in arguments.set)]
    flags += ["--", *command] if is_command else []
    with ExitStack() as cleanup, run_consortium(model_path, *flags) as directories:
        trainers = []
        for index, directory in enumerate([] if is_command else directories):
            variables = {"FEDLEDGER_DIRECTORY": str(directory), "FEDLEDGER_PARTITION_INDEX": str(index)}
            trainers.append(cleanup.enter_context(subprocess.Popen(command, env=os.environ | variables)))
            cleanup.callback(trainers[-1].terminate)
        gate.write_text("\n")
        wait_for_receipts(directories, 1, arguments.timeout)
        agent = find_agent_process(directories[0])
        python = agent if is_command else Path("/proc", str(trainers[0].pid))

        def read_clocks() -> tuple[float, float, float]:
            return time.monotonic(), read_cpu_seconds(python, of_children=is_command), read_cpu_seconds(agent)

        def print_row(label: object, seconds: list[float]) -> None:
            peak_bytes = read_peak_memory_bytes(agent)
            memory = (f"{peak_bytes / 1e6:.0f}", f"{peak_bytes / model_path.stat().st_size:.2f}")
            times = (f"{value:.3f}" for value in seconds)
            print(ROW_FORMAT.format(interface, parameter_count, label, *times, *memory), flush=True)

        rows = []
        for round_number in range(2, arguments.rounds + 2):
            starts = read_clocks()
            wait_for_receipts(directories[1:], round_number, arguments.timeout)
            gate.write_text("\n")
            sent_at = time.monotonic()
            wait_for_receipts(directories[:1], round_number, arguments.timeout)
            round_seconds, *cpu_seconds = (end - start for start, end in zip(starts, read_clocks(), strict=True))
            rows.append([round_seconds, time.monotonic() - sent_at, *cpu_seconds])
            print_row(round_number, rows[-1])
        print_row("mean", [statistics.mean(column) for column in zip(*rows, strict=True)])
        gate.write_text("\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, nargs="+", default=[5_000_000, 25_000_000, 100_000_000])
    parser.add_argument("--interface", choices=["socket", "command", "flower"], nargs="+", default=["socket"])
    parser.add_argument("--dtype", choices=["float16", "float32", "float64"], default="float32")
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of the ledger")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--timeout", type=float, default=600, help="the longest wait for a receipt, in seconds")
    parser.add_argument("--trainer-gate", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.trainer_gate and arguments.interface == ["flower"]:
        Trainer(arguments.trainer_gate).run_flower()
    elif arguments.trainer_gate:
        fedledger.run_trainer(Trainer(arguments.trainer_gate).run_task)
    else:
        times = ("period_s", "receipt_s", "python_cpu_s", "agent_cpu_s")
        print(ROW_FORMAT.format("interface", "parameters", "round", *times, "agent_peak_MB", "peak_per_model"))
        for parameter_count in arguments.parameters:
            for interface in arguments.interface:
                with tempfile.TemporaryDirectory() as directory:
                    measure_model(interface, parameter_count, arguments, Path(directory))


if __name__ == "__main__":
    main()
