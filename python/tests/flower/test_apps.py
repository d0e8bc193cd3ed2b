"""Unedited Flower apps. `make test-flower-versions` runs these tests at both ends of the declared version range."""

import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors
from flwr.app import Array, ArrayRecord, ConfigRecord, Context, Message, MetricRecord, RecordDict
from flwr.client import Client, NumPyClient
from flwr.client.mod import LocalDpMod, fixedclipping_mod, secagg_mod, secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.clientapp import mod as message_mods

import fedledger
from fedledger.flower import Adapter
from file_task import create_task

PROJECT = """
[tool.flwr.app.components]
clientapp = "client:app"

[tool.flwr.app.config]
optimizer.step = 0.25
"""
STATEFUL_CLIENT = """
from flwr.app import MetricRecord
from flwr.client import NumPyClient
from flwr.clientapp import ClientApp

class CountingClient(NumPyClient):
    def __init__(self, step):
        self.step = step

    def fit(self, parameters, config):
        return [parameters[0] + self.step], 5, {}

def create_client(context):
    record = context.state.setdefault("calls", MetricRecord({"count": 0}))
    record["count"] += 1
    return CountingClient(record["count"] * context.run_config["optimizer.step"]).to_client()

app = ClientApp(create_client)
"""


@pytest.fixture(autouse=True)
def enter_model_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    fedledger.save_model({"weight": np.zeros(4)}, "model")


def run_round(adapter: Adapter, **fields: Any) -> fedledger.Array:
    adapter.run_task(create_task(Path("model"), Path("trained"), **fields))
    return fedledger.load_arrays("trained")["weight"]


def read_metadata() -> Any:
    return safetensors.safe_open("trained", "numpy").metadata()


class StepClient(NumPyClient):  # type: ignore[misc,unused-ignore]
    def fit(self, parameters: Any, config: Any) -> Any:
        np.random.seed(config["seed"])
        return [parameters[0] + config.get("step", 1)], 5, {"accuracy": 1.0}

    def evaluate(self, parameters: Any, config: Any) -> Any:
        return float(parameters[0].sum()) + 0.5, 2, {"accuracy": 0.75 / config.get("divisor", 1), "site": "north"}


def create_client(context: Context) -> Client:
    return StepClient().to_client()


def create_reply(message: Message, values: Any) -> Message:
    arrays = ArrayRecord([np.zeros(4) + values])
    return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 5})}), reply_to=message)


def create_message_app(mods: Any = None) -> ClientApp:
    def evaluate(message: Message, context: Context) -> Message:
        metrics = MetricRecord({"loss": 0.5, "accuracy": 0.75, "num-examples": 2})
        return Message(RecordDict({"metrics": metrics}), reply_to=message)

    app = ClientApp()
    app.train(mods=mods)(lambda message, context: create_reply(message, 1))
    app.evaluate()(evaluate)
    return app


@pytest.mark.parametrize("app", [ClientApp(create_client), create_message_app()])
def test_declared_metrics_of_evaluate_are_sent(app: ClientApp) -> None:
    run_round(Adapter(app), metric_names=("loss", "accuracy", "site"))
    expected = {"fedledger.sample_count": "5", "fedledger.metric.loss": "0.5", "fedledger.metric.accuracy": "0.75"}
    assert read_metadata() == expected


def test_failed_evaluation_does_not_cost_the_update() -> None:
    run_round(Adapter(create_client), metric_names=("loss",), configuration={"divisor": 0})
    assert read_metadata() == {"fedledger.sample_count": "5"}


@pytest.mark.parametrize("mod", [secagg_mod, secaggplus_mod])
def test_only_secure_aggregation_mods_are_skipped(mod: Any, caplog: pytest.LogCaptureFixture) -> None:
    adapter = Adapter(ClientApp(create_client, mods=[mod, fixedclipping_mod]))
    assert f"skipping {mod.__name__}" in caplog.text
    np.testing.assert_allclose(run_round(adapter, configuration={"clipping_norm": 1.0}), 0.5)
    np.testing.assert_allclose(run_round(Adapter(create_message_app([mod]))), 1)


@pytest.mark.parametrize("mod", [message_mods.fixedclipping_mod, message_mods.LocalDpMod(2.5, 1e-9, 1.0, 0.5)])
@pytest.mark.parametrize("reply", [{"weight": 3.0, "bias": 4.0}, {"bias": 4.0, "weight": 3.0}, {"0": 3.0, "1": 4.0}])
def test_mods_clip_a_reply_in_any_order_or_by_position(mod: Any, reply: dict[str, float]) -> None:
    def train(message: Message, context: Context) -> Message:
        arrays = ArrayRecord({name: Array(np.array([value])) for name, value in reply.items()})
        return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 5})}), reply_to=message)

    fedledger.save_model({"weight": np.zeros(1), "bias": np.zeros(1)}, "model")
    app = ClientApp()
    app.train(mods=[mod])(train)
    run_round(Adapter(app), configuration={"clipping_norm": 2.5})
    actual = {name: array.item() for name, array in fedledger.load_arrays("trained").items()}
    assert actual == pytest.approx({"weight": 1.5, "bias": 2.0})


def test_noise_of_a_mod_does_not_follow_the_seed() -> None:
    mod = LocalDpMod(clipping_norm=1.0, sensitivity=1.0, epsilon=1.0, delta=0.5)
    adapter = Adapter(ClientApp(create_client, mods=[mod]))
    assert (run_round(adapter) != run_round(adapter)).all()


def test_noise_of_the_app_does_not_follow_the_seed() -> None:
    app = ClientApp()
    app.train()(lambda message, context: create_reply(message, np.random.normal(size=4)))
    assert (run_round(Adapter(app)) != run_round(Adapter(app))).all()


def test_server_round_counts_applied_rounds_and_the_app_keeps_its_seed() -> None:
    def train(message: Message, context: Context) -> Message:
        config: Any = message.content["config"]
        return create_reply(
            message, [config["server_round"], config["server-round"], int(message.metadata.group_id), config["seed"]]
        )

    app = ClientApp()
    app.train()(train)
    np.testing.assert_array_equal(run_round(Adapter(app)), [1, 1, 1, 42])
    actual = run_round(Adapter(app, run_config={"seed": 7}), applied_round_count=8)
    np.testing.assert_array_equal(actual, [9, 9, 9, 7])


def test_client_instance_does_not_repeat_its_draws() -> None:
    class DrawingClient(NumPyClient):  # type: ignore[misc,unused-ignore]
        def fit(self, parameters: Any, config: Any) -> Any:
            return [np.random.normal(size=4)], 5, {}

    np.random.seed(7)
    adapter = Adapter(DrawingClient())
    assert (run_round(adapter) != run_round(adapter)).all()


def test_ledger_configuration_overrides_local_values() -> None:
    def train(message: Message, context: Context) -> Message:
        config: Any = message.content["config"]
        assert (config["layers"], config["mixed"], config["model-digest"]) == ([1, 2], '[1, "a"]', "ab")
        values = [config["lr"], context.run_config["lr"], context.run_config["adam.beta"], config["applied-rounds"]]
        return create_reply(message, values)

    app = ClientApp()
    app.train()(train)
    adapter = Adapter(app, fit_config={"lr": 9}, run_config={"lr": 9})
    configuration = {"lr": 0.5, "adam": {"beta": 0.25}, "layers": [1, 2], "mixed": [1, "a"]}
    actual = run_round(adapter, configuration=configuration, applied_round_count=2, model_digest="ab")
    np.testing.assert_array_equal(actual, [0.5, 0.5, 0.25, 2])
    with pytest.raises(KeyError, match="governance propose configuration"):
        run_round(adapter)


def test_state_survives_a_restart_but_not_a_failed_round(tmp_path: Path) -> None:
    def train(message: Message, context: Context) -> Message:
        state: Any = context.state
        assert state.setdefault("names", ConfigRecord({"raw": b"\0", "list": ["a"]}))["raw"] == b"\0"
        total = state["total"].to_numpy_ndarrays()[0] + 1 if "total" in state else np.ones(4)
        state["total"] = ArrayRecord([total])
        if "fails" in context.run_config:
            raise OSError("unreadable scan")
        return create_reply(message, total)

    app = ClientApp()
    app.train()(train)
    run_round(Adapter(app), state_directory=tmp_path)
    restarted = Adapter(app)
    with pytest.raises(OSError, match="unreadable"):
        run_round(restarted, state_directory=tmp_path, configuration={"fails": True})
    np.testing.assert_array_equal(run_round(restarted, state_directory=tmp_path), 2)


def test_project_trains_as_a_command_and_keeps_its_state() -> None:
    Path("pyproject.toml").write_text(PROJECT)
    Path("client.py").write_text(STATEFUL_CLIENT)
    flags = ["--model=model", "--output=trained", "--rounds=2", "--set=norm_limit=16"]
    command = [sys.executable, "-m", "fedledger.flower"]
    subprocess.run(["fedledger", "demo", *flags, "--", *command], check=True, timeout=180)
    # client_fn is called for evaluate and then for fit, so the two fits have the counts 2 and 4.
    np.testing.assert_allclose(fedledger.load_arrays("trained")["weight"], (2 + 4) * 0.25, atol=1e-5)


def test_tested_versions_are_the_ends_of_the_declared_range() -> None:
    directory = Path(__file__).parents[2]
    oldest, newest = (
        (directory / f"requirements/flower-{end}.txt").read_text().split("flwr==")[1].split(".")[1]
        for end in ("oldest", "newest")
    )
    extras = tomllib.loads((directory / "pyproject.toml").read_text())["project"]["optional-dependencies"]
    assert extras["flower"] == [f"flwr>=1.{oldest},<1.{int(newest) + 1}"]


def create_counting_adapter(sample_count: float) -> Adapter:
    def train(message: Message, context: Context) -> Message:
        metrics = MetricRecord({"num-examples": sample_count})
        return Message(RecordDict({"arrays": message.content["arrays"], "metrics": metrics}), reply_to=message)

    app = ClientApp()
    app.train()(train)
    return Adapter(app)


def test_integral_float_is_a_sample_count() -> None:
    run_round(create_counting_adapter(10.0))
    assert read_metadata() == {"fedledger.sample_count": "10"}


@pytest.mark.parametrize("sample_count", [10.5, 0.0, float("nan"), float("inf")])
def test_other_floats_are_not_sample_counts(sample_count: float) -> None:
    with pytest.raises(ValueError, match="expected a positive integer"):
        run_round(create_counting_adapter(sample_count))
