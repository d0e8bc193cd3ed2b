"""Follows a running consortium into MLflow and TensorBoard, and reads the values back with their own libraries."""

import json
import os
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
from mlflow import MlflowClient
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import fedledger
from fedledger import track
from fedledger._track_destinations import MlflowRun, TensorBoardRun
from founded_consortium import HOSPITALS, found_consortium, start_process

TRAINER = """
import fedledger
for task in fedledger.receive_tasks():
    metrics = {"accuracy": task.round_number / 10, "loss": 1, "f@1/": 1}
    task.send(task.get_arrays(), sample_count=10, metrics=metrics)
"""


def get_tracking_uri():
    return f"sqlite:///{Path.cwd()}/mlflow.db"


def read_mlflow():
    client = MlflowClient(get_tracking_uri())
    (run,) = client.search_runs([client.get_experiment_by_name("fedledger").experiment_id])
    series = {name: client.get_metric_history(run.info.run_id, name) for name in run.data.metrics}
    return {name: sorted((point.step, point.value) for point in points) for name, points in series.items()}


def read_tensorboard():
    (directory,) = Path("events").iterdir()
    events = EventAccumulator(str(directory)).Reload()
    return {
        name: sorted((point.step, point.value) for point in events.Scalars(name)) for name in events.Tags()["scalars"]
    }


def run_rounds(directories, last_round):
    with ExitStack() as stack:
        command = ["fedledger", "workstation", "run", f"--last-round={last_round}"]
        agents = [
            stack.enter_context(
                start_process(*command, f"--directory={directory}", "--", sys.executable, "-c", TRAINER)
            )
            for directory in directories
        ]
        assert [agent.wait(120) for agent in agents] == [0] * len(agents)


def test_each_value_is_written_once_across_interruptions():
    fedledger.save_model({"weight": np.zeros(1, np.float32)}, "model")
    destinations = [f"--mlflow={get_tracking_uri()}", "--tensorboard=events"]
    with found_consortium(Path("model").absolute(), 4, "metrics=accuracy:0:1,loss:3:0,f@1/:0:2") as directories:
        root = directories[0].parent
        source = [f"--key-directory={directories[0]}", f"--genesis={root}/genesis.json"]

        def read_history():
            return json.loads(subprocess.check_output(["fedledger", "model", "history", "--json", *source]))

        run_rounds(directories, 2)
        # These are the destinations of a process that was killed after the first value of the first round.
        history = read_history()
        run_name = f"ledger-{history['ledger_id'][:12]}"
        for run in (MlflowRun(get_tracking_uri(), run_name), TensorBoardRun(Path("events", run_name))):
            run.write_values(1, {"accuracy": history["evaluations"][0]["metrics"]["accuracy"]})
            run.close()
        with next(Path("events", run_name).iterdir()).open("ab") as file:
            file.write(b"\x30\0\0")
        for destination in destinations:
            subprocess.run(["fedledger-track", destination, "--once", *source], check=True)
        assert [len(read()["loss"]) for read in (read_mlflow, read_tensorboard)] == [2, 2]

        with ExitStack() as stack:
            followers = [stack.enter_context(start_process("fedledger-track", flag, *source)) for flag in destinations]
            run_rounds(directories, 4)
            deadline = time.monotonic() + 60
            while min(len(read()["loss"]) for read in (read_mlflow, read_tensorboard)) < 4:
                assert time.monotonic() < deadline and [process.poll() for process in followers] == [None, None]
                time.sleep(0.2)
        for destination in destinations:
            assert subprocess.check_output(["fedledger-track", destination, "--once", *source]) == b""
        evaluations = read_history()["evaluations"]

    accuracies = [row["metrics"]["accuracy"] for row in evaluations]
    assert accuracies == pytest.approx([0.1, 0.2, 0.3, 0.4], abs=0.01)
    for series in (read_mlflow(), read_tensorboard()):
        assert {"accuracy", "loss", "loss coverage", "loss noise", "model round", "f at 1 slash "} <= set(series)
        assert all([step for step, _ in points] == [1, 2, 3, 4] for points in series.values())
        assert [value for _, value in series["accuracy"]] == pytest.approx(accuracies, rel=1e-6)


def test_failure_of_the_first_read_creates_no_run():
    command = ["fedledger-track", "--tensorboard=events", "--directory=absent"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "absent" in result.stderr and "Traceback" not in result.stderr
    assert not Path("events").exists()


def test_unreachable_mlflow_server_is_reported_without_retries(monkeypatch):
    sleep_times = []
    monkeypatch.setattr(time, "sleep", sleep_times.append)
    with socket.socket() as unconnected_socket:
        unconnected_socket.bind(("127.0.0.1", 0))
        uri = f"http://127.0.0.1:{unconnected_socket.getsockname()[1]}"
        with pytest.raises(ConnectionError, match=f"--mlflow {uri}: "):
            MlflowRun(uri, "run")
    assert not sleep_times
    assert "MLFLOW_HTTP_REQUEST_MAX_RETRIES" not in os.environ


def test_study_of_an_nvflare_script_has_its_own_run():
    def run_command(arguments):
        return subprocess.check_output(["fedledger", *arguments.split(), "--json"], timeout=120)

    fedledger.save_model({"weight": np.zeros(1, np.float32)}, "model")
    with found_consortium(Path("model").absolute(), 4, "metrics=accuracy:0:1") as directories:
        flags = [f"--directory={directories[0].parent / hospital}" for hospital in HOSPITALS]
        run_rounds(directories, 1)
        terms = "--hospitals h0,h1,h2,h3 --lead h0 --collusion-limit 1 --model model --rounds 2"
        settings = "--set privacy=exact --set norm_limit=16 --set metrics=level:0:20"
        proposal = json.loads(run_command(f"governance propose study liver {terms} {settings} {flags[0]}"))
        for flag in flags[1:3]:
            run_command(f"governance approve {proposal['id']} {flag}")
        deadline = time.monotonic() + 120
        while b'"liver"' not in run_command(f"study list {flags[0]}"):
            assert time.monotonic() < deadline
            time.sleep(0.2)
        with ExitStack() as stack:
            processes = [
                stack.enter_context(start_process("fedledger", "study", "join", "liver", "--wait", flag))
                for flag in flags
            ]
            assert [process.wait(120) for process in processes] == [0] * 4
            script = Path(__file__).with_name("scripts") / "numpy_client.py"
            trainer = [
                "--study=liver",
                "--",
                "fedledger-nvflare",
                "--site-name=site-2",
                "--sample-count=5",
                str(script),
            ]
            for directory in directories:
                command = ["fedledger", "workstation", "run", f"--directory={directory}", *trainer]
                processes.append(stack.enter_context(start_process(*command)))
            assert [process.wait(120) for process in processes] == [0] * 8
        for study_flags in ([], ["--study=liver"], ["--study=liver"]):
            subprocess.run(["fedledger-track", "--tensorboard=events", "--once", flags[0], *study_flags], check=True)

    runs = {path.name.split("-")[0]: EventAccumulator(str(path)).Reload() for path in Path("events").iterdir()}
    assert [point.value for point in runs["liver"].Scalars("level")] == pytest.approx([0, 2], abs=0.02)
    assert "level" not in runs["ledger"].Tags()["scalars"] and len(runs["ledger"].Scalars("accuracy")) == 1


@pytest.mark.parametrize(
    ("flags", "expected_name", "expected_steps"),
    [
        (["--study=default"], "ledger", [1, 2, 3]),
        (["--study=ledger", "--last=2"], "study ledger", [2, 3]),
        (["--study=lung", "--after-round=2"], "lung", [3]),
    ],
)
def test_flags_select_the_run_and_its_first_round(flags, expected_name, expected_steps, monkeypatch):
    def fetch_history(flags):
        (flag,) = (flag for flag in flags if flag.startswith(("--last", "--after-round")))
        name, count = flag.split("=")
        evaluation = {"model_round": 0, "metrics": {}, "coverage": {}, "noise": {}, "adjusted_weights": False}
        steps = [1, 2, 3][-int(count) if name == "--last" else int(count) :]
        evaluations = [evaluation | {"evaluation_round": step} for step in steps]
        return {"ledger_id": "ab", "last_round": 3, "evaluations": evaluations}

    monkeypatch.setattr(track, "_fetch_history", fetch_history)
    monkeypatch.setattr(sys, "argv", ["fedledger-track", "--tensorboard=events", "--once", *flags])
    track.main()
    assert [path.name for path in Path("events").iterdir()] == [f"{expected_name}-ab"]
    assert [step for step, _ in read_tensorboard()["model round"]] == expected_steps


@pytest.mark.parametrize("names", [["val", "val/acc"], ["val/acc", "val"]])
def test_file_store_takes_a_name_that_is_a_directory_of_another(names, monkeypatch):
    monkeypatch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
    for step, name in enumerate(names):
        MlflowRun(Path("mlruns").absolute().as_uri(), "lung").write_values(step, {name: 1.0})
    last_steps = MlflowRun(Path("mlruns").absolute().as_uri(), "lung").load_last_steps()
    assert [last_steps[name] for name in names] == [0, 1]
