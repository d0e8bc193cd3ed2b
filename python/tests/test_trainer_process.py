"""`run_trainer` stops after a signal, and restarts from any working directory; `fedledger` must be on PATH."""

import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import fedledger
from founded_consortium import found_consortium, start_process

SIGNAL_SCRIPT = """
import asyncio, multiprocessing, os, signal, sys
import uvloop
import fedledger

def exit_from_scoped_handler():
    previous = signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
    try:
        signal.raise_signal(signal.SIGTERM)
    finally:
        signal.signal(signal.SIGTERM, previous)

def exit_after_handler():
    signal.raise_signal(signal.SIGTERM)
    sys.exit(7)

async def exit_from_event_loop(status=7):
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit, status)
    signal.raise_signal(signal.SIGTERM)
    await asyncio.sleep(600)

async def handle_signals():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, print)

def exit_on_signal(number):
    signal.signal(number, lambda *_: sys.exit(7))
    signal.raise_signal(number)

async def exit_without_signal(status=7):
    sys.exit(status)

def fail_after_signal_of_worker():
    worker = multiprocessing.get_context("fork").Process(target=signal.raise_signal, args=[signal.SIGTERM])
    worker.start()
    worker.join()
    sys.exit(7)

def train(task):
    exec(sys.argv[1 + task.round_number])
    task.send(task.get_arrays(), sample_count=10)

notices = []
signal.signal(signal.SIGUSR1, lambda number, _: notices.append(number))
signal.signal(signal.SIGTERM, lambda *_: None)
fedledger.run_trainer(train, sys.argv[1])
"""
BASE_EXCEPTION_SCRIPT = """
import asyncio, signal, sys, time
import fedledger

async def block_event_loop():
    time.sleep(600)

async def run_in_group(coroutine):
    async with asyncio.TaskGroup() as group:
        group.create_task(coroutine)

async def cancel_on_signal(number):
    asyncio.get_running_loop().add_signal_handler(number, asyncio.current_task().cancel)
    signal.raise_signal(number)
    await asyncio.sleep(600)

def train(task):
    if task.round_number == 1:
        exec(sys.argv[2])
    task.send(task.get_arrays(), sample_count=10)

try:
    fedledger.run_trainer(train, sys.argv[1])
except BaseException:
    sys.exit(7)
"""
RESTART_SCRIPT = """
import os, sys
os.chdir(sys.argv[2])
import fedledger

def train(task):
    if task.round_number == 1 or task.load_state("failed") is None:
        if task.round_number == 2:
            task.save_state("failed", b"")
        raise OSError("the dataset is unavailable")
    task.send(task.get_arrays(), sample_count=10)
    os._exit(7)

fedledger.run_trainer(train, sys.argv[1])
"""
CHILD_SCRIPT = """
import multiprocessing, os, sys
import fedledger

def train(task):
    raise OSError("the dataset is unavailable")

if __name__ == "__main__":
    if "HAS_STARTED" in os.environ:
        sys.exit(7)
    os.environ["HAS_STARTED"] = "1"
    child = multiprocessing.get_context(sys.argv[2]).Process(target=fedledger.run_trainer, args=(train, sys.argv[1]))
    child.start()
    child.join()
    sys.exit(child.exitcode)
"""
UNGUARDED_SCRIPT = """
import multiprocessing, os, sys
import fedledger

def train(task):
    if __name__ != "__main__":
        os._exit(3)
    worker = multiprocessing.get_context(sys.argv[2]).Process(target=abs, args=[1])
    worker.start()
    worker.join(60)
    os._exit(7 if worker.exitcode == 0 else 3)

if sys.argv[3] == "loop":
    for task in fedledger.receive_tasks(sys.argv[1]):
        train(task)
else:
    fedledger.run_trainer(train, sys.argv[1])
"""
WORKER_SCRIPT = """
import concurrent.futures, multiprocessing, os, pathlib, subprocess, sys

if sys.argv[2] == "shell" and "WORKER_IDS" not in os.environ:
    subprocess.Popen(["sleep", "600"])  # It precedes the import.
import fedledger

def train(task):
    raise OSError("the dataset is unavailable")

def start_workers():
    if sys.argv[2] == "shell":
        shell = subprocess.Popen("trap '' TERM; setsid sleep 600 & echo $!; wait", shell=True, stdout=subprocess.PIPE)
        return shell, [shell.pid, int(shell.stdout.readline())]
    context = multiprocessing.get_context(sys.argv[2])
    pools = context.Pool(2), concurrent.futures.ProcessPoolExecutor(1, context)
    pools[1].submit(abs, 1).result()
    return pools, [worker.pid for worker in multiprocessing.active_children()]

if __name__ == "__main__":
    if "WORKER_IDS" in os.environ:
        children = pathlib.Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
        workers = [number for number in os.environ["WORKER_IDS"].split() if os.path.exists(f"/proc/{number}")]
        print(f"{children=} {workers=}", flush=True)
        subprocess.run(["sh", "-c", "kill $OLDER_CHILD"])
        os._exit(7 if children == [os.environ["OLDER_CHILD"]] and not workers else 3)
    workers, worker_ids = start_workers()
    os.environ["WORKER_IDS"] = " ".join(map(str, worker_ids))
    fedledger.run_trainer(train, sys.argv[1])
"""
# As a container's entry point does, this starts another process and then becomes the trainer.
ENTRY_POINT_SCRIPT = """
import os, subprocess, sys

os.environ["OLDER_CHILD"] = str(subprocess.Popen(["sleep", "600"]).pid)
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
"""


def run_trainers(tmp_path: Path, commands: list[tuple[list[str], list[str]]]) -> list[int]:
    """Return the exit statuses after two rounds. A command has the arguments before and after the agent's directory."""
    fedledger.save_model({"head": np.zeros(3)}, tmp_path / "model")
    with found_consortium(tmp_path / "model", len(commands), "submit_timeout=5s") as directories, ExitStack() as stack:
        trainers = []
        for directory, (program, arguments) in zip(directories, commands, strict=True):
            agent = ["fedledger", "workstation", "run", "--directory", str(directory), "--last-round", "2"]
            stack.enter_context(start_process(*agent))
            trainers.append(stack.enter_context(start_process(sys.executable, *program, str(directory), *arguments)))
        return [trainer.wait(timeout=120) for trainer in trainers]


def test_exit_after_a_stop_signal_ends_the_trainer(tmp_path: Path) -> None:
    # Each key holds the statements of rounds 1 and 2.
    expected = {
        ("exit_from_scoped_handler()", "pass"): 7,
        ("exit_after_handler()", "pass"): 7,
        ("signal.raise_signal(signal.SIGTERM)", "sys.exit(7)"): 7,
        ("asyncio.run(exit_from_event_loop())", "pass"): 7,
        ("uvloop.run(exit_from_event_loop(143))", "pass"): 143,
        ("uvloop.run(exit_from_event_loop(0))", "os._exit(7)"): 0,
        ("uvloop.run(exit_without_signal())", "pass"): 0,
        ("uvloop.run(exit_without_signal(143))", "pass"): 0,
        ("exit_on_signal(signal.SIGUSR2)", "pass"): 7,
        ("pass", "signal.raise_signal(signal.SIGUSR1); os._exit(len(notices) + 7)"): 8,
        ("fail_after_signal_of_worker()", "pass"): 0,
        ("asyncio.run(handle_signals()); sys.exit(7)", "pass"): 0,
    }
    actual = run_trainers(tmp_path, [(["-c", SIGNAL_SCRIPT], list(statements)) for statements in expected])
    assert actual == list(expected.values())


def test_any_exit_status_after_a_signal_within_uvloop_ends_the_trainer(tmp_path: Path) -> None:
    command = (["-c", SIGNAL_SCRIPT], ["uvloop.run(exit_from_event_loop())", "pass"])
    others = [(["-c", SIGNAL_SCRIPT], ["pass", "pass"])] * 3
    assert run_trainers(tmp_path, [command, *others]) == [7, 0, 0, 0]


def test_base_exception_ends_the_trainer_only_on_a_stop_request(tmp_path: Path) -> None:
    expected = {
        "asyncio.run(run_in_group(run_in_group(block_event_loop())))": 0,
        "asyncio.run(cancel_on_signal(signal.SIGALRM))": 0,
        "raise BaseException('a panic in a native extension')": 0,
        "raise BaseExceptionGroup('', [SystemExit(1), ValueError()])": 0,
        "asyncio.run(cancel_on_signal(signal.SIGTERM))": 7,
        "raise KeyboardInterrupt": 7,
        "raise BaseExceptionGroup('', [ValueError(), KeyboardInterrupt()])": 7,
    }
    actual = run_trainers(tmp_path, [(["-c", BASE_EXCEPTION_SCRIPT], [statement]) for statement in expected])
    assert actual == list(expected.values())


def test_trainer_that_changes_directory_before_the_import_restarts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("project").mkdir()
    Path("project/train.py").write_text(RESTART_SCRIPT)
    commands = [
        (["project/train.py"], ["project"]),
        (["-u", "./project/../project/train.py"], ["project"]),
        ([str(tmp_path / "project/train.py")], ["/"]),
        (["-m", "project.train"], [str(tmp_path / "project")]),
    ]
    assert run_trainers(tmp_path, commands) == [7] * len(commands)


def test_trainer_in_a_child_process_outlives_two_failures(tmp_path: Path) -> None:
    (tmp_path / "child.py").write_text(CHILD_SCRIPT)
    commands = [([str(tmp_path / "child.py")], [method]) for method in ("spawn", "fork", "forkserver")]
    commands.append((["-c", SIGNAL_SCRIPT], ["pass", "pass"]))
    assert run_trainers(tmp_path, commands) == [0] * len(commands)


def test_worker_that_imports_an_unguarded_script_takes_no_task(tmp_path: Path) -> None:
    (tmp_path / "train.py").write_text(UNGUARDED_SCRIPT)
    program = [str(tmp_path / "train.py")]
    commands = [(program, [method, form]) for method in ("spawn", "forkserver") for form in ("loop", "function")]
    assert run_trainers(tmp_path, commands) == [7] * len(commands)


def test_restart_ends_all_processes_that_the_trainer_has_started(tmp_path: Path) -> None:
    (tmp_path / "train.py").write_text(WORKER_SCRIPT)
    program = ["-c", ENTRY_POINT_SCRIPT, str(tmp_path / "train.py")]
    commands = [(program, [kind]) for kind in ("fork", "spawn", "forkserver", "shell")]
    assert run_trainers(tmp_path, commands) == [7] * len(commands)
