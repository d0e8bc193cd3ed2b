"""trainer.py WORKSTATION RUN_DIRECTORY adds a known step to each model, and records what it gets and sends."""

import hashlib
import json
import os
import sys
import time
from pathlib import Path

import numpy as np

import fedledger

STEP_NORM = 0.5


def get_digest(values):
    return hashlib.sha256(values.tobytes()).hexdigest()


def compute_trained_values(workstation, values):
    seed = hashlib.sha256(workstation.encode() + values.tobytes()).digest()
    step = np.random.default_rng(list(seed)).normal(size=values.size)
    return (values + STEP_NORM * step / np.linalg.norm(step)).astype(np.float32)


def run_round(task):
    workstation, directory = sys.argv[1], Path(sys.argv[2])
    study = task.study or "default"
    values = task.get_arrays()["w"]

    def record(kind, **fields):
        fields.update(time=time.time(), kind=kind, workstation=workstation, study=study, model=task.model_digest)
        with (directory / "record.jsonl").open("a") as file:
            file.write(json.dumps(fields) + "\n")

    temporary_path = directory / f"models/{os.getpid()}.npy"
    np.save(temporary_path, values)
    temporary_path.rename(directory / f"models/{task.model_digest}.npy")
    record("task", values=get_digest(values))
    # A scenario slows a trainer down by writing the seconds to this file.
    delay_path = directory / f"{workstation}.{study}.delay"
    if delay_path.exists():
        time.sleep(float(delay_path.read_text()))
    trained_values = compute_trained_values(workstation, values)
    record("update", values=get_digest(trained_values))
    outcome = task.send({"w": trained_values}, sample_count=None)
    record("outcome", status=outcome.status, reason=outcome.reason, receipt=outcome.receipt)


if __name__ == "__main__":
    fedledger.run_trainer(run_round)
