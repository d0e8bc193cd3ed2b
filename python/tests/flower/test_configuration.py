"""Values that Flower's records cannot hold."""

import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from flwr.app import Context, Message, MetricRecord, RecordDict
from flwr.client import Client, NumPyClient
from flwr.client.mod import fixedclipping_mod
from flwr.clientapp import ClientApp

import fedledger
import fedledger.flower
from fedledger.flower import Adapter
from file_task import create_task

CONFIGURATION = {"milestones": [30, 60], "weights": [1, 2.5], "clip": None, "shapes": [[1], [2, 3]], "text": "[1]"}
RECEIVED: list[dict[str, Any]] = []


class RecordingClient(NumPyClient):  # type: ignore[misc,unused-ignore]
    def fit(self, parameters: Any, config: Any) -> Any:
        RECEIVED.append(config)
        return [parameters[0] + 1], 5, {}

    def evaluate(self, parameters: Any, config: Any) -> Any:
        RECEIVED.append(config)
        return 0.5, 5, {}


def create_client(context: Context) -> Client:
    RECEIVED.append(context.run_config)
    return RecordingClient().to_client()


@pytest.fixture
def task(tmp_path: Path) -> fedledger.Task:
    RECEIVED.clear()
    fedledger.save_model({"weight": np.zeros(4)}, tmp_path / "model")
    return create_task(tmp_path / "model", tmp_path / "trained", configuration=CONFIGURATION)


def list_received(expected: dict[str, Any]) -> list[dict[str, Any]]:
    return [{key: value for key, value in config.items() if key in expected} for config in RECEIVED]


@pytest.mark.parametrize("mods", [[], [fixedclipping_mod]])
def test_numpy_client_gets_json_values(task: fedledger.Task, mods: list[Any]) -> None:
    fedledger.flower.Adapter(ClientApp(create_client, mods=mods), fit_config={"clipping_norm": 1.0}).run_task(task)
    assert list_received(CONFIGURATION) == [CONFIGURATION] * 4


def test_config_record_has_numbers_and_omits_null(task: fedledger.Task) -> None:
    app = ClientApp()

    def train(message: Message, context: Context) -> Message:
        RECEIVED.extend([context.run_config, dict(message.content["config"])])
        content = RecordDict({"arrays": message.content["arrays"], "metrics": MetricRecord({"num-examples": 5})})
        return Message(content, reply_to=message)

    app.train()(train)
    fedledger.flower.Adapter(app, run_config={"clip": 3}).run_task(task)
    record = {"milestones": [30, 60], "weights": [1.0, 2.5], "shapes": "[[1], [2, 3]]", "text": "[1]"}
    assert list_received(CONFIGURATION) == [CONFIGURATION, record]


def run_command(task: fedledger.Task, monkeypatch: pytest.MonkeyPatch, run_config: str) -> None:
    monkeypatch.setattr(fedledger.flower, "run_trainer", lambda train, _: train(task))
    monkeypatch.setattr(fedledger.flower, "_LOGGER", fedledger.flower._LOGGER.getChild("test"))
    # The name's own process would not fill RECEIVED.
    monkeypatch.setattr(fedledger.flower, "Adapter", lambda _, **options: Adapter(create_client, **options))
    monkeypatch.setattr(sys, "path", list(sys.path))
    monkeypatch.setattr(sys, "argv", ["fedledger-flower", f"{__name__}:create_client", "--run-config", run_config])
    fedledger.flower.main()


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("lr=0.1 epochs=2", {"lr": 0.1, "epochs": 2}),
        ("name='a b=c' steps=[1, 2] mode=fast", {"name": "a b=c", "steps": [1, 2], "mode": "fast"}),
        ('name="a b=c"', {"name": "a b=c"}),
        ("ward=1#c epochs=2", {"ward": "1#c", "epochs": 2}),
        ("path=/data/chest scans", {"path": "/data/chest scans"}),
    ],
)
def test_run_config_argument(
    task: fedledger.Task, monkeypatch: pytest.MonkeyPatch, argument: str, expected: dict[str, Any]
) -> None:
    run_command(task, monkeypatch, argument)
    assert list_received(expected) == [expected] * 4


@pytest.mark.parametrize("argument", ["name=chest scans lr=0.1", "epochs=1, lr=0.1", "mode=fast, lr=0.1"])
def test_ambiguous_run_config_is_refused(
    task: fedledger.Task, monkeypatch: pytest.MonkeyPatch, capsys: pytest.CaptureFixture[str], argument: str
) -> None:
    with pytest.raises(SystemExit):
        run_command(task, monkeypatch, argument)
    assert "quote each value" in capsys.readouterr().err
