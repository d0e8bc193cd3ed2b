"""Tests against real agents and validators; `fedledger` must be on PATH."""

import json
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import fedledger
from local_consortium import run_consortium

MODEL: dict[str, fedledger.Array] = {
    "weight": np.zeros((2, 3), np.float32),
    "half": np.zeros(1, np.float16),
    "scale": np.zeros((), np.float64),
    "empty": np.zeros(0, np.float32),
    "counter": np.array(7, np.int64),
}
MODEL["head"] = MODEL["weight"]
SAMPLE_COUNTS = [4, 2, 1, 1]
PLAIN_AVERAGING_FLAGS = ["--set", "norm_limit=16"]


@pytest.fixture
def model_path(tmp_path: Path) -> Path:
    fedledger.save_model(MODEL, tmp_path / "model")
    return tmp_path / "model"


def train_workstation(index: int, directory: Path) -> list[int]:
    seeds = []
    for task in fedledger.receive_tasks(directory, connect_timeout=60):
        arrays = task.get_arrays()
        assert list(arrays) == list(MODEL)
        assert task.deadline > time.time()
        for array in arrays.values():
            array += index
        with pytest.raises(ValueError, match="sample_count is 0"):
            task.send(arrays, sample_count=0)
        # Workstation 0 sends a list, the others a dictionary in another order.
        tensors = list(arrays.values()) if index == 0 else dict(reversed(arrays.items()))
        outcome = task.send(tensors, sample_count=SAMPLE_COUNTS[index])
        assert outcome.status == "finalized" and outcome.receipt is not None
        assert (outcome.receipt["round"], outcome.receipt["sample_count"]) == (task.round_number, SAMPLE_COUNTS[index])
        with pytest.raises(RuntimeError, match="already been sent"):
            task.send(arrays, sample_count=1)
        seeds.append(task.seed)
    return seeds


def test_socket_trainers_average_a_model(model_path: Path, tmp_path: Path) -> None:
    flags = ["--rounds", "2", "--output", str(tmp_path / "trained"), *PLAIN_AVERAGING_FLAGS]
    with ThreadPoolExecutor() as pool, run_consortium(model_path, *flags) as directories:
        seeds = [seed for seeds in pool.map(train_workstation, range(4), directories) for seed in seeds]
        status = subprocess.check_output(["fedledger", "workstation", "status", "--json"], cwd=directories[0])
        table = subprocess.check_output(["fedledger", "workstation", "status"], cwd=directories[0], text=True)
    assert " ".join(table.splitlines()[1].split()[:9]) == "1 finalized 4 published, 4 credited, 0 dropped 1"
    assert len(set(seeds)) == 8
    assert [record["outcome"] for record in json.loads(status)["rounds"]] == ["finalized"] * 2
    for name, actual in safetensors.numpy.load_file(tmp_path / "trained").items():
        assert actual.shape == MODEL[name].shape
        expected = MODEL[name] + (0 if name == "counter" else 2 * 7 / 8)
        # Only the digits of F64 resolve a rounding error below the dtype's own.
        np.testing.assert_allclose(actual, expected, rtol=1e-12 if actual.dtype == np.float64 else 0, strict=True)


def test_refusal_reaches_the_trainer(model_path: Path) -> None:
    # The demo exits with an error at the first refusal.
    with pytest.raises(subprocess.CalledProcessError), run_consortium(model_path) as directories:
        tasks = [next(fedledger.receive_tasks(directory, connect_timeout=60)) for directory in directories]
        with ThreadPoolExecutor() as pool:
            for task in tasks[1:]:
                pool.submit(task.send, task.get_arrays(), sample_count=1)
            outcome = tasks[0].send(tasks[0].get_arrays() | {"half": np.array([1e9])}, sample_count=1)
    assert outcome.status == "refused"
    assert 'tensor "half", index 0: value +Inf is not finite' in outcome.reason


def test_command_gets_the_task_of_its_round(model_path: Path, tmp_path: Path) -> None:
    script = """
import fedledger
for task in fedledger.receive_tasks():
    outcome = task.send([array + task.round_number for array in task.get_arrays().values()], sample_count=5)
    assert outcome.status == "unknown"
"""
    flags = ["--model", str(model_path), "--rounds", "2", "--output", str(tmp_path / "trained")]
    flags += PLAIN_AVERAGING_FLAGS
    subprocess.run(["fedledger", "demo", *flags, "--", sys.executable, "-c", script], check=True, timeout=120)
    np.testing.assert_array_equal(fedledger.load_arrays(tmp_path / "trained")["head"], np.full((2, 3), 3))


def test_command_without_the_package_gets_every_tensor(tmp_path: Path) -> None:
    script = """
import os, safetensors.numpy
arrays = safetensors.numpy.load_file(os.environ["FEDLEDGER_INPUT"])
trained = {name: arrays[name] + 1j for name in ("filter", "alias")} | {"step": arrays["step"] + 1}
safetensors.numpy.save_file(trained, os.environ["FEDLEDGER_OUTPUT"], {"fedledger.sample_count": "1"})
"""
    weight = np.ones(2, np.complex64)
    fedledger.save_model({"filter": weight, "alias": weight, "step": np.zeros(1, np.int64)}, tmp_path / "model")
    flags = [f"--model={tmp_path}/model", f"--output={tmp_path}/trained", f"--directory={tmp_path}/demo", "--rounds=2"]
    command = ["fedledger", "demo", *flags, *PLAIN_AVERAGING_FLAGS, "--", sys.executable, "-c", script]
    subprocess.run(command, check=True, timeout=120)
    assert safetensors.numpy.load_file(tmp_path / "trained").keys() == {"filter", "alias", "step"}
    np.testing.assert_allclose(fedledger.load_arrays(tmp_path / "trained")["alias"], weight + 2j, atol=1e-5)
    log = "".join(path.read_text() for path in (tmp_path / "demo/workstations/0").glob("*.log"))
    (warning,) = [line for line in log.splitlines() if "the rule kept" in line]
    assert "step" in warning


def test_missing_agent_is_named(tmp_path: Path, caplog: pytest.LogCaptureFixture) -> None:
    with pytest.raises(ConnectionError, match=r"no agent listened on .*trainer\.sock"):
        next(fedledger.receive_tasks(tmp_path, connect_timeout=1))
    (warning,) = caplog.messages
    assert "trainer.sock" in warning


def test_trainer_survives_a_restart_of_the_agent(model_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The mock agent closes the first connection in the middle of the model, and is gone after the second."""
    model = model_path.read_bytes()
    headers = "Fedledger-Round: 4\r\nFedledger-Seed: 1\r\nFedledger-Deadline: 0\r\nFedledger-Is-Last: true"
    response = f"HTTP/1.1 200 OK\r\n{headers}\r\nContent-Length: {len(model)}\r\n\r\n".encode() + model
    monkeypatch.chdir(model_path.parent)
    Path("exchange").mkdir()
    with ThreadPoolExecutor() as pool, socket.socket(socket.AF_UNIX) as listener:
        listener.bind("exchange/trainer.sock")
        listener.listen()
        listener.settimeout(60)
        tasks = pool.submit(lambda: list(fedledger.receive_tasks(".", connect_timeout=10)))
        for content in (response[:-1], response):
            with listener.accept()[0] as connection:
                connection.recv(4096)
                connection.sendall(content)
    (task,) = tasks.result()
    assert task.round_number == 4
    assert task.send(task.get_arrays(), sample_count=1).status == "unknown"
