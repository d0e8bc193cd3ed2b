"""Each message of an app has a new process, as on a SuperNode."""

import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import fedledger
from fedledger._runner import _RoundEnded
from fedledger.flower import Adapter
from file_task import create_task

APP = """import hashlib, json, os, random, subprocess, sys, time, fedledger, numpy
from flwr.app import MetricRecord
from flwr.client import ClientApp, NumPyClient

numpy.random.seed(int.from_bytes(hashlib.sha256(b"north").digest()[:4]))
random.seed(7)
legacy = numpy.random.RandomState(7)
legacy.random()
CONSTANT = [numpy.random, random, legacy, numpy.random.default_rng(2**100)]
SECRET = [numpy.random.default_rng(), random.Random(), numpy.random.RandomState(int.from_bytes(os.urandom(3)))]
STEP = 1

def run_action(name):
    pass

class Client(NumPyClient):
    def record_draws(self, name):
        run_action(name)
        with open("draws", "a") as file:
            print(json.dumps([os.getpid(), *(source.random() for source in CONSTANT + SECRET)]), file=file)

    def evaluate(self, parameters, config):
        self.record_draws("evaluate")
        return 0.0, 1, {}

    def fit(self, parameters, config):
        self.record_draws("fit")
        return [parameters[0] + STEP], 1, {}

def create_client(context):
    context.state.setdefault("calls", MetricRecord({"count": 0}))["count"] += 1
    with open("count", "w") as file:
        print(context.state["calls"]["count"], file=file)
    return Client().to_client()

def draw_in_mod(message, context, call_next):
    with open("mod-draws", "a") as file:
        print(numpy.random.random(), file=file)
        reply = call_next(message, context)
        print(numpy.random.random(), file=file)
    return reply

app = ClientApp(create_client, mods=[draw_in_mod])
instance = Client()
"""
IMPORTS = "import client, fedledger, os\nfrom fedledger.flower import Adapter\n"
HANGING_ACTION = """
def run_action(name):
    child = subprocess.Popen(["sleep", "60"], start_new_session=True)
    with open("ids.new", "w") as file:
        print(os.getpid(), child.pid, file=file)
    os.rename("ids.new", "ids")
    sum(range(10**15))  # It holds the interpreter's lock.
"""


@pytest.fixture(autouse=True)
def create_project(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)
    fedledger.save_model({"weight": np.zeros(4)}, "input")
    Path("client.py").write_text(APP)
    fields = {"ROUND": 1, "DEADLINE": 0, "SEED": 0, "INPUT": tmp_path / "input", "OUTPUT": tmp_path / "output"}
    for name, value in (fields | {"STATE_DIRECTORY": tmp_path}).items():
        monkeypatch.setenv(f"FEDLEDGER_{name}", str(value))


def run_script(source: str) -> str:
    """Return the standard error of a trainer."""
    Path("train.py").write_text(source)
    result = subprocess.run([sys.executable, "train.py"], stderr=subprocess.PIPE, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    return result.stderr


def count_distinct_draws() -> list[int]:
    """Return the number of processes, and then that of each generator's different draws."""
    rows = map(json.loads, Path("draws").read_text().splitlines())
    return [len(set(column)) for column in zip(*rows, strict=True)]


def read_step() -> float:
    return float(fedledger.load_arrays("output")["weight"][0])


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not is_done():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def have_processes_ended() -> bool:
    return subprocess.run(["ps", "-p", ",".join(Path("ids").read_text().split())], capture_output=True).returncode != 0


def test_constant_seeds_repeat_in_each_message_and_secret_ones_never() -> None:
    adapter = Adapter("client:app")
    for is_last in (False, True):
        adapter.run_task(create_task(Path("input"), Path("output"), state_directory=Path.cwd(), _is_last=is_last))
    assert count_distinct_draws() == [4, 1, 1, 1, 1, 4, 4, 4]
    assert len(set(Path("mod-draws").read_text().split())) == 8
    assert Path("count").read_text() == "4\n"
    assert "client" not in sys.modules


def test_seed_generators_overrides_a_constant_seed() -> None:
    Path("client.py").write_text(APP + "fedledger.seed_generators()")
    Adapter("client:app").run_task(
        create_task(Path("input"), Path("output"), state_directory=Path.cwd(), _is_last=True)
    )
    assert count_distinct_draws() == [2, 2, 2, 1, 1, 2, 2, 2]


def test_run_config_argument_reaches_each_process() -> None:
    recording = "    print(json.dumps(context.run_config), file=open('configs', 'a'), flush=True)\n"
    Path("client.py").write_text(
        APP.replace("    context.state.setdefault", recording + "    context.state.setdefault")
    )
    command = [sys.executable, "-m", "fedledger.flower", "client:app", "--run-config", "name='a b=c' steps=[1, 2]"]
    subprocess.run(command, check=True, timeout=120)
    configs = [json.loads(line) for line in Path("configs").read_text().splitlines()]
    assert [(config["name"], config["steps"]) for config in configs] == [("a b=c", [1, 2])] * 2


@pytest.mark.parametrize(
    "source",
    [
        IMPORTS + "adapter = Adapter(client.app)\nclient.STEP = 3\nos.chdir('.')\n"
        "fedledger.run_trainer(adapter.run_task)",
        APP + "if __name__ == '__main__':\n    from fedledger.flower import Adapter\n    STEP = 3\n"
        "    fedledger.run_trainer(Adapter(ClientApp(create_client)).run_task)",
    ],
    ids=["imported", "main"],
)
def test_script_configures_the_app_of_each_message(source: str) -> None:
    run_script(source)
    assert count_distinct_draws() == [2, 1, 1, 1, 1, 2, 2, 2]
    assert read_step() == 3


@pytest.mark.parametrize(
    "source",
    [
        "fedledger.run_trainer(Adapter('client:instance').run_task)",
        "fedledger.run_trainer(Adapter(lambda context: client.instance.to_client()).run_task)",
        "adapter = Adapter(client.app)\nfedledger.run_trainer(lambda task: adapter.run_task(task))",
    ],
    ids=["instance", "closure", "callback"],
)
def test_client_that_no_supernode_can_run_keeps_its_process(source: str) -> None:
    run_script(IMPORTS + source)
    assert count_distinct_draws() == [1, *[2] * 7]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a new process repeats the import")
@pytest.mark.parametrize(
    ("source", "is_notebook"),
    [
        ("adapter = Adapter(client.app)\nfedledger.run_trainer(lambda task: adapter.run_task(task))", False),
        ("fedledger.run_trainer(Adapter(lambda context: client.instance.to_client()).run_task)", False),
        ("fedledger.run_trainer(Adapter(client.app).run_task)", True),
    ],
    ids=["callback", "closure", "notebook"],
)
def test_import_time_seed_applies_to_an_app_in_one_process(source: str, is_notebook: bool) -> None:
    Path("train.py").write_text(IMPORTS + source)
    # Like a notebook, a script on the standard input cannot run again.
    script = "-" if is_notebook else "train.py"
    subprocess.run([sys.executable, script], input=IMPORTS + source, text=True, check=True, timeout=120)
    assert count_distinct_draws()[1:5] == [1] * 4


def test_named_instance_is_imported_once_for_all_tasks() -> None:
    Path("client.py").write_text(APP + "print(os.getpid(), file=open('imports', 'a'), flush=True)")
    adapter = Adapter("client:instance")
    for is_last in (False, True):
        adapter.run_task(create_task(Path("input"), Path("output"), _is_last=is_last))
    assert len(Path("imports").read_text().split()) == 1
    assert count_distinct_draws() == [1, *[4] * 7]


def test_script_that_cannot_run_twice_keeps_its_process() -> None:
    lock = f"import socket\nlock = socket.socket({socket.AF_UNIX.value})\nlock.bind('lock')\n"
    assert "share this process" in run_script(IMPORTS + lock + "fedledger.run_trainer(Adapter(client.app).run_task)")
    assert read_step() == 1


def test_crash_and_exception_name_their_cause(caplog: pytest.LogCaptureFixture) -> None:
    action = "def run_action(name):\n    os._exit(3) if name == 'evaluate' else {}['lr']"
    Path("client.py").write_text(APP + action)
    with pytest.raises(RuntimeError, match=r"(?s)KeyError: 'lr'.*governance propose configuration"):
        Adapter("client:app").run_task(create_task(Path("input"), Path("output")))
    assert "exited with status 3" in caplog.text


def test_killed_trainer_leaves_no_process() -> None:
    Path("client.py").write_text(APP + HANGING_ACTION)
    with subprocess.Popen([sys.executable, "-m", "fedledger.flower", "client:app"]) as trainer:
        try:
            wait_until(Path("ids").exists)
            assert not have_processes_ended()
        finally:
            trainer.kill()
    wait_until(have_processes_ended)


def test_interruption_ends_the_processes_of_a_message() -> None:
    def interrupt_run(number: int, frame: Any) -> None:
        raise KeyboardInterrupt

    notification = f"os.kill({os.getpid()}, {signal.SIGURG.value}); sum("
    Path("client.py").write_text(APP + HANGING_ACTION.replace("sum(", notification))
    previous_handler = signal.signal(signal.SIGURG, interrupt_run)
    try:
        with pytest.raises(KeyboardInterrupt):
            Adapter("client:app").run_task(create_task(Path("input"), Path("output")))
    finally:
        signal.signal(signal.SIGURG, previous_handler)
    assert have_processes_ended()


@pytest.mark.parametrize("late_action", ["evaluate", "fit"])
def test_named_instance_keeps_its_process_after_a_late_round(late_action: str) -> None:
    def interrupt_run(number: int, frame: Any) -> None:
        raise _RoundEnded

    action = f"""
def run_action(name):
    global STEP
    if name == {late_action!r} and STEP == 1:
        try:
            os.kill({os.getpid()}, {signal.SIGURG.value})
            time.sleep(600)
        finally:
            time.sleep(0.3)  # A second interruption would end the cleanup.
            STEP = 2
"""
    Path("client.py").write_text(APP + action)
    adapter = Adapter("client:instance")
    previous_handler = signal.signal(signal.SIGURG, interrupt_run)
    try:
        with pytest.raises(_RoundEnded):
            adapter.run_task(create_task(Path("input"), Path("output")))
        signal.signal(signal.SIGURG, signal.SIG_IGN)
        Path("client.py").write_text(APP)
        adapter.run_task(create_task(Path("input"), Path("output"), _is_last=True))
    finally:
        signal.signal(signal.SIGURG, previous_handler)
    assert read_step() == 2
