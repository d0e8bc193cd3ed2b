"""Faults that outlast a run of `run_trainer` cost at most one round; `fedledger` must be on PATH."""

import json
import signal
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from types import FrameType
from unittest.mock import Mock

import numpy as np
import pytest

import fedledger
from fedledger import _runner
from founded_consortium import found_consortium, start_process

TRAINER_SCRIPT = """
import faulthandler, os, signal, sys, time
import fedledger

faulthandler.enable()
sys.path.insert(0, os.getcwd())
is_broken = False

def break_process(*_):
    global is_broken
    is_broken = True
    raise RuntimeError("a loader worker has died")

def break_process_between_runs(_, frame):
    while frame:
        if frame.f_code is train.__code__:
            return
        frame = frame.f_back
    signal.setitimer(signal.ITIMER_REAL, 0)
    break_process()

def train(task):
    if is_broken:
        break_process()
    if task.round_number == 1 or sys.argv[2].startswith("import"):
        exec(sys.argv[2])
    task.save_state("state", b"")
    task.send([task.get_arrays()["head"] + 1], sample_count=10)
    if task.round_number == 1:
        exec(sys.argv[3])

signal.signal(signal.SIGALRM, break_process_between_runs)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
fedledger.run_trainer(train, sys.argv[1])
"""
# Like SymPy, this package cannot be imported again after an interruption, because its submodule stays loaded.
SLOW_PACKAGE = """
import pathlib, sys, time
import slow_package.part

while '"late"' not in pathlib.Path(sys.argv[1], "rounds/000000001.json").read_text():
    time.sleep(0.1)
time.sleep(1)
VALUE = slow_package.part.VALUE
"""


def test_lasting_faults_cost_at_most_one_round(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    # Each key holds the statements before and after `send` in round 1, and its value the rounds without credit.
    expected = {
        ("pass", "pass"): {},
        ("os.chdir('/')", "pass"): {},
        ("pass", "os.chdir('/')"): {},
        ("pass", "sys.exit(1)"): {},
        ("pass", "signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)"): {},
        ("pass", "time.sleep(600)"): {2: "late"},
        ("import slow_package", "pass"): {1: "late"},
        ("sys.exit('no archive')", "pass"): {1: "trainer_failed"},
        ("break_process()", "pass"): {1: "trainer_failed"},
    }
    # The absolute path of each socket is too long for connect.
    working_directory = tmp_path / ("d" * 100)
    (working_directory / "slow_package").mkdir(parents=True)
    monkeypatch.chdir(working_directory)
    Path("slow_package/__init__.py").write_text(SLOW_PACKAGE)
    Path("slow_package/part.py").write_text("VALUE = 1")
    fedledger.save_model({"head": np.zeros(3)}, tmp_path / "model")
    actual = {}
    with found_consortium(tmp_path / "model", len(expected), "submit_timeout=10s") as directories, ExitStack() as stack:
        agents, trainers = [], []
        for directory, statements in zip(directories, expected, strict=True):
            command = ["fedledger", "workstation", "run", "--directory", str(directory), "--last-round", "3"]
            agents.append(stack.enter_context(start_process(*command)))
            Path(directory.name).symlink_to(directory)
            command = [sys.executable, "-c", TRAINER_SCRIPT, directory.name, *statements]
            trainers.append(stack.enter_context(start_process(*command)))
        for agent, trainer, directory, statements in zip(agents, trainers, directories, expected, strict=True):
            assert agent.wait(timeout=120) == 0
            records = [json.loads((directory / f"rounds/{number:09}.json").read_text()) for number in (1, 2, 3)]
            actual[statements] = {record["round"]: record["outcome"] for record in records if "receipt" not in record}
            if actual[statements] != expected[statements]:
                print(statements, records, "exit status:", trainer.poll())
                trainer.send_signal(signal.SIGABRT)  # faulthandler prints the stacks of a trainer that hangs.
                trainer.wait(timeout=10)
    assert actual == expected


def test_requested_exit_ends_the_trainer(tmp_path: Path) -> None:
    expected_statuses = {("signal.raise_signal(signal.SIGTERM)", "pass"): 143, ("pass", "sys.exit()"): 0}
    cases = [*expected_statuses, ("pass", "sys.exit()"), ("pass", "sys.exit()")]
    fedledger.save_model({"head": np.zeros(3)}, tmp_path / "model")
    with found_consortium(tmp_path / "model", len(cases)) as directories, ExitStack() as stack:
        trainers = []
        for directory, statements in zip(directories, cases, strict=True):
            stack.enter_context(start_process("fedledger", "workstation", "run", "--directory", str(directory)))
            command = [sys.executable, "-c", TRAINER_SCRIPT, str(directory), *statements]
            trainers.append(stack.enter_context(start_process(*command)))
        for trainer, statements in zip(trainers, cases, strict=True):
            assert trainer.wait(timeout=120) == expected_statuses[statements]


@pytest.mark.parametrize("function_name", ["set", "error"])
def test_signal_handler_may_raise_in_a_cleanup(function_name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    """The handler raises in the `Event.set` that ends a run, or in the `Logger.error` of its previous error."""
    trained_rounds: list[int] = []
    errors = [RuntimeError("a loader worker has died")] if function_name == "error" else []

    def fetch_task(_: Path, after_round: int, __: float) -> tuple[Mock, bool]:
        if errors:
            raise errors.pop()
        round_number = max([after_round, *trained_rounds]) + 1
        return Mock(round_number=round_number, deadline=time.time() + 600, _is_sent=False), round_number == 2

    def train(task: fedledger.Task) -> None:
        task._is_sent = True
        trained_rounds.append(task.round_number)

    def wait_for_round_end(_: Path, round_number: int) -> None:
        while round_number not in trained_rounds:
            time.sleep(0.01)

    def raise_in_call(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code.co_name == function_name:
            raise RuntimeError("a loader worker has died")  # Python then removes this profile function.

    monkeypatch.setattr(_runner, "fetch_task", fetch_task)
    monkeypatch.setattr(_runner, "wait_for_round_end", wait_for_round_end)
    other_threads = threading.enumerate()
    sys.setprofile(raise_in_call)
    try:
        fedledger.run_trainer(train, "unused", restart_timeout=None)
        assert sys.getprofile() is None
    finally:
        sys.setprofile(None)
    assert trained_rounds == [1, 2]
    # A watcher that outlives its run would restart the process in a later one.
    for watcher in set(threading.enumerate()) - set(other_threads):
        watcher.join(timeout=30)
        assert not watcher.is_alive()
