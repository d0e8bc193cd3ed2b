"""A trainer that has sent its update also asks for the task of a round that a restarted agent resumes."""

from pathlib import Path

import numpy as np
import pytest

import fedledger
from fedledger._format import parse_file


@pytest.mark.parametrize("module", ["_runner", "_transport"])
def test_only_an_unanswered_task_is_excluded(module: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    fedledger.save_model({"head": np.zeros(3)}, tmp_path / "model")
    model = parse_file((tmp_path / "model").read_bytes())
    # The agent offers round 1 again after a restart, and round 2 again because it has no answer.
    offered_rounds = iter([1, 1, 2, 2, 3])
    trained_rounds = []

    def fetch_task(_: Path, after_round: int, *__: object) -> tuple[fedledger.Task, bool]:
        round_number = next(number for number in offered_rounds if number > after_round)
        return fedledger.Task(round_number, 0, 0, model, lambda _: fedledger.Outcome("unknown")), round_number == 3

    def train_model(task: fedledger.Task) -> None:
        trained_rounds.append(task.round_number)
        if task.round_number == 1:
            task.send(task.get_arrays(), sample_count=1)

    monkeypatch.setattr(f"fedledger.{module}.fetch_task", fetch_task)
    monkeypatch.setattr("fedledger._runner._Run._watch_round", lambda _: None)
    if module == "_runner":
        fedledger.run_trainer(train_model, tmp_path)
    else:
        for task in fedledger.receive_tasks(tmp_path):
            train_model(task)
    assert trained_rounds == [1, 1, 2, 3]
