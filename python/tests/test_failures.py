"""A failure of a trainer on the socket costs one round; `fedledger` must be on PATH."""

import json
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np

import fedledger
from founded_consortium import found_consortium, start_process

TRAINER_SCRIPT = """
import signal, sys, time
import fedledger

def hang_in_native_code():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGURG])
    time.sleep(600)

def train(task):
    if task.round_number == 1:
        exec(sys.argv[2])
    task.send([task.get_arrays()["head"] + 1], sample_count=10)

fedledger.run_trainer(train, sys.argv[1], restart_timeout=1)
"""


def test_each_failure_costs_one_round(tmp_path: Path) -> None:
    failures = [
        *[("pass", "finalized", "")] * 4,
        ("raise OSError('unreadable scan')", "trainer_failed", "OSError: unreadable scan"),
        ("time.sleep(600)", "late", "before the trainer returned"),
        ("hang_in_native_code()", "late", "before the trainer returned"),
    ]
    # The trainers' lists omit the counter, which is kept.
    fedledger.save_model({"counter": np.array(1), "head": np.zeros(3)}, tmp_path / "model")
    with found_consortium(tmp_path / "model", len(failures), "submit_timeout=10s") as directories, ExitStack() as stack:
        agents = []
        for directory, (statement, _, _) in zip(directories, failures, strict=True):
            command = ["fedledger", "workstation", "run", "--directory", str(directory), "--last-round", "2"]
            agents.append(stack.enter_context(start_process(*command)))
            stack.enter_context(start_process(sys.executable, "-c", TRAINER_SCRIPT, str(directory), statement))
        for agent, directory, (_, outcome, reason) in zip(agents, directories, failures, strict=True):
            assert agent.wait(timeout=120) == 0
            first, second = (json.loads((directory / f"rounds/{number:09}.json").read_text()) for number in (1, 2))
            assert (first["outcome"], second["outcome"]) == (outcome, "finalized")
            assert reason in first.get("reason", "")
