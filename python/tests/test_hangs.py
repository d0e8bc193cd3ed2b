"""A hang in a loop, or while the global lock is held, costs one round; `fedledger` must be on PATH."""

import json
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import pytest

import fedledger
from founded_consortium import found_consortium, start_process

TRAINER_SCRIPT = """
import ctypes, logging, signal, sys, time
import fedledger

def hold_lock(seconds):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
    ctypes.PyDLL(None).sleep(seconds)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGURG])

def train(task):
    if starts:
        task.save_state("starts", (task.load_state("starts") or b"") + starts.pop())
    if task.round_number == 1:
        exec(sys.argv[3])
    task.send([task.get_arrays()["head"] + 1], sample_count=10)
    if task.round_number == 1:
        exec(sys.argv[4])

starts = [b"+"]
if sys.argv[2] in ("loop", "break"):
    for task in fedledger.receive_tasks(sys.argv[1], restart_timeout=1):
        train(task)
        if sys.argv[2] == "break":
            break
    if sys.argv[2] == "break":
        hold_lock(600)
else:
    fedledger.run_trainer(train, sys.argv[1], restart_timeout=1)
"""


# A key holds the interface and the statements before and after `send` in round 1. Its value holds the rounds
# without credit, and the number of the script's starts.
EXPECTED = {
    ("loop", "pass", "pass"): ([], 1),
    ("break", "pass", "pass"): ([2, 3], 1),
    ("loop", "hold_lock(5)", "pass"): ([], 1),
    ("run_trainer", "hold_lock(5)", "pass"): ([], 1),
    ("run_trainer", "pass", "hold_lock(5)"): ([], 1),
    ("loop", "time.sleep(600)", "pass"): ([1], 2),
    ("loop", "logging.lastResort.acquire(); time.sleep(600)", "pass"): ([1], 2),
    ("loop", "pass", "time.sleep(600)"): ([2], 2),
    ("loop", "hold_lock(600)", "pass"): ([1], 2),
    ("run_trainer", "hold_lock(600)", "pass"): ([1], 2),
    ("run_trainer", "pass", "hold_lock(600)"): ([2], 2),
}
LOCKED_LOOP = ("loop", "hold_lock(600)", "pass")
Results = dict[tuple[str, str, str], tuple[list[int], int]]


@pytest.fixture(scope="module")
def results(tmp_path_factory: pytest.TempPathFactory) -> Results:
    tmp_path = tmp_path_factory.mktemp("hangs")
    fedledger.save_model({"head": np.zeros(3)}, tmp_path / "model")
    actual = {}
    with found_consortium(tmp_path / "model", len(EXPECTED), "submit_timeout=12s") as directories, ExitStack() as stack:
        agents = []
        for directory, arguments in zip(directories, EXPECTED, strict=True):
            command = ["fedledger", "workstation", "run", "--directory", str(directory), "--last-round", "3"]
            agents.append(stack.enter_context(start_process(*command)))
            stack.enter_context(start_process(sys.executable, "-c", TRAINER_SCRIPT, str(directory), *arguments))
        for agent, directory, arguments in zip(agents, directories, EXPECTED, strict=True):
            assert agent.wait(timeout=180) == 0
            records = [json.loads((directory / f"rounds/{number:09}.json").read_text()) for number in (1, 2, 3)]
            lost_rounds = [record["round"] for record in records if "receipt" not in record]
            actual[arguments] = lost_rounds, len((directory / "trainer/starts").read_bytes())
    return actual


def test_hang_costs_one_round(results: Results) -> None:
    assert results | {LOCKED_LOOP: EXPECTED[LOCKED_LOOP]} == EXPECTED


@pytest.mark.xfail(strict=True, reason="a loop has no watchdog of the global lock")
def test_hang_of_a_loop_that_holds_the_lock_costs_one_round(results: Results) -> None:
    assert results[LOCKED_LOOP] == EXPECTED[LOCKED_LOOP]


FINAL_WORK_SCRIPT = """
import ctypes, os, sys
import fedledger
from fedledger import _runner

def train(task):
    task.send({}, sample_count=1)
    ctypes.PyDLL(None).sleep(4)
    sys.exit(0)

if "HAS_STARTED" in os.environ:
    sys.exit(7)
os.environ["HAS_STARTED"] = "1"
_runner.fetch_task = lambda *_: (fedledger.Task(1, 0, 0, {}, lambda _: fedledger.Outcome("finalized")), False)
_runner.wait_for_round_end = lambda *_: _runner.threading.Event().wait()
fedledger.run_trainer(train, sys.argv[1], restart_timeout=0.5)
"""


def test_native_call_after_the_end_of_the_study_is_not_restarted(tmp_path: Path) -> None:
    (tmp_path / "exchange").mkdir()
    (tmp_path / "exchange/study-state").write_text("ended\n")
    subprocess.run([sys.executable, "-c", FINAL_WORK_SCRIPT, tmp_path], check=True, timeout=120)


def serve_until_idle(listener: socket.socket, response: bytes, idle_timeout: float) -> None:
    """Answer each request on `listener` with `response`, until none has come for `idle_timeout` seconds."""
    listener.settimeout(idle_timeout)
    with suppress(TimeoutError):
        while True:
            with listener.accept()[0] as connection:
                connection.recv(1024)
                connection.sendall(response)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the watchdog asks the agent only once")
def test_hang_with_the_lock_is_restarted_after_an_outage_of_the_agent(tmp_path: Path) -> None:
    (tmp_path / "exchange").mkdir()
    script = FINAL_WORK_SCRIPT.replace("sleep(4)", "sleep(600)")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(tmp_path / "exchange/trainer.sock"))
        listener.listen()
        with subprocess.Popen([sys.executable, "-c", script, tmp_path]) as trainer:
            try:
                listener.settimeout(120)
                listener.accept()[0].close()
                serve_until_idle(listener, b"", 5)
                serve_until_idle(listener, b"HTTP/1.0 200 OK\r\n\r\n", 3)
                assert trainer.poll() == 7
            finally:
                trainer.kill()
