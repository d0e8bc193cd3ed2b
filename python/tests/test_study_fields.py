"""The configuration goes out and the metrics come in, on a running consortium, in both modes of the agent."""

import hashlib
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import fedledger
from local_consortium import WORKSTATION_COUNT, run_consortium

FLAGS = ("--rounds=2", "--set=metrics=accuracy:0:1,loss:4:0")
COMMAND_SCRIPT = """
import hashlib, os, pathlib, fedledger
for task in fedledger.receive_tasks():
    assert task.model_digest == hashlib.sha256(pathlib.Path(os.environ["FEDLEDGER_INPUT"]).read_bytes()).hexdigest()
    assert task.applied_round_count == task.round_number - 1
    assert os.environ["FEDLEDGER_CONFIGURATION"] == "{}"
    index = int(os.environ["FEDLEDGER_PARTITION_INDEX"])
    task.send(task.get_arrays(), sample_count=1 + index, metrics={"accuracy": index / 4})
"""


def read_metrics(directory: Path, round_number: int) -> object:
    record = json.loads(sorted(directory.glob("rounds/*.json"))[round_number - 1].read_text())
    return record["result"]["evaluation"]["metrics"]


def test_command_reports_metrics(tmp_path: Path) -> None:
    fedledger.save_model([np.zeros(3, np.float32)], tmp_path / "model")
    command = ["fedledger", "demo", "--model=model", "--directory=consortium", *FLAGS]
    subprocess.run([*command, "--", sys.executable, "-c", COMMAND_SCRIPT], cwd=tmp_path, check=True)
    assert read_metrics(tmp_path / "consortium/workstations/0", 2) == pytest.approx({"accuracy": 0.5}, abs=2e-3)


def change_configuration(validators: Path, *assignments: str) -> None:
    for index, arguments in enumerate((["propose", "configuration", *assignments], ["approve", "1"], ["approve", "1"])):
        subprocess.run(["fedledger", "governance", *arguments, "--directory", validators / str(index)], check=True)


def run_trainer(directory: Path, index: int) -> list[fedledger.Task]:
    tasks = []
    for task in fedledger.receive_tasks(directory, connect_timeout=30):
        tasks.append(task)
        if index == 0 and task.round_number == 1:
            # A change ends a round without check-ins, and the other agents check in once they have trained.
            validators = directory.parents[1] / "hospitals"
            while count_check_ins(validators / "0") == 0:
                pass
            change_configuration(validators, "rate=0.01", "epochs=2", "augment=true", "note=größer als", 'code="7"')
        metrics = {"accuracy": index / 4, "loss": float("inf" if index else "nan"), "private": 1.0}
        assert task.send(task.get_arrays(), sample_count=1 + index, metrics=metrics).status == "finalized"
    return tasks


def count_check_ins(validator: Path) -> int:
    output = subprocess.check_output(["fedledger", "validator", "status", "--json", "--wait", "--directory", validator])
    return int(json.loads(output)["rounds"][-1]["roster_count"])


def test_socket_trainer_gets_a_voted_configuration_and_reports_metrics(tmp_path: Path) -> None:
    fedledger.save_model([np.zeros(3, np.float32)], tmp_path / "model")
    with ThreadPoolExecutor(WORKSTATION_COUNT) as executor, run_consortium(tmp_path / "model", *FLAGS) as directories:
        for first, second in executor.map(run_trainer, directories, range(WORKSTATION_COUNT)):
            assert (first.configuration, first.metric_names) == ({}, ("accuracy", "loss"))
            expected = {"rate": 0.01, "epochs": 2, "augment": True, "note": "größer als", "code": "7"}
            assert (second.configuration, second.applied_round_count) == (expected, 1)
        model_file = (directories[0].parents[1] / "model.safetensors").read_bytes()
        assert first.model_digest == hashlib.sha256(model_file).hexdigest()
        assert read_metrics(directories[0], 1) == pytest.approx({"accuracy": 0.5, "loss": 4}, abs=2e-3)
