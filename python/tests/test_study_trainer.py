"""Trainers on the sockets of a study with a training time, up to the study's end."""

import json
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np

import fedledger
from founded_consortium import HOSPITALS, found_consortium, start_process

TRAINER_SCRIPT = """
import pathlib, sys, fedledger

def train(task):
    task.data_version = f"task-{task.round_number}"
    weights = task.get_arrays()["w"]
    outcome = task.send([weights + 0.25], sample_count=5)
    if outcome.status == "finalized":
        assert (task.study, task.query) == ("lung", None) and task.data_version in outcome.receipt["entry"]
        with pathlib.Path(sys.argv[1], "weights").open("a") as file:
            print(f"{weights[0]:.2f}", file=file)

if "w0" in pathlib.Path(sys.argv[1]).parts:
    fedledger.run_trainer(train, sys.argv[1], connect_timeout=60)
else:
    for task in fedledger.receive_tasks(sys.argv[1], connect_timeout=60):
        train(task)
"""


def test_trainers_and_agents_exit_when_their_study_ends(tmp_path: Path) -> None:
    fedledger.save_model({"w": np.zeros(3, np.float32)}, tmp_path / "model")
    with found_consortium(tmp_path / "model", 4, "check_in_timeout=2s") as directories, ExitStack() as stack:

        def run_command(hospital: str, arguments: str) -> bytes:
            command = ["fedledger", *arguments.split(), "--directory", hospital]
            return subprocess.check_output(command, cwd=directories[0].parent, timeout=120)

        for hospital in HOSPITALS:
            run_command(hospital, "validator status --wait")
        terms = "--hospitals h0,h1,h2 --collusion-limit 1 --rounds 2 --set privacy=exact --set training_time=30s"
        proposal = run_command("h0", f"governance propose study lung --model model {terms} --json")
        for hospital in HOSPITALS[1:3]:
            run_command(hospital, f"governance approve 1 --digest {json.loads(proposal)['digest']}")
        processes = []
        for hospital, directory in zip(HOSPITALS[:3], directories, strict=False):
            run_command(hospital, "governance show 1 --wait")
            run_command(hospital, "study join lung --wait")
            for command in (
                ("fedledger", "workstation", "run", "--study=lung", f"--directory={directory}"),
                (sys.executable, "-c", TRAINER_SCRIPT, str(directory / "studies" / "lung")),
            ):
                processes.append(stack.enter_context(start_process(*command)))
        assert [process.wait(timeout=120) for process in processes] == [0] * len(processes)
        for directory in directories[:3]:
            assert (directory / "studies" / "lung" / "weights").read_text().split() == ["0.00", "0.25"]
