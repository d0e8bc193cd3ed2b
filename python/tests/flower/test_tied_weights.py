"""Mods treat each name of a tied group as a separate array."""

from pathlib import Path

import numpy as np
import pytest
from flwr.app import Array, ArrayRecord, Context, Message, MetricRecord, RecordDict
from flwr.clientapp import ClientApp
from flwr.clientapp.mod import LocalDpMod

import fedledger
from fedledger.flower import Adapter


@pytest.mark.parametrize("head_value", [1.0, 2.0])
def test_noise_keeps_only_the_ties_of_the_app(
    head_value: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def train(message: Message, context: Context) -> Message:
        values = {"embedding": 1.0, "head": head_value, "other": 1.0}
        arrays = ArrayRecord({name: Array(np.full(4, value)) for name, value in values.items()})
        return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 5})}), reply_to=message)

    embedding = np.zeros(4)
    fedledger.save_model({"embedding": embedding, "head": embedding, "other": np.zeros(4)}, tmp_path / "model")
    variables = {"INPUT": tmp_path / "model", "OUTPUT": tmp_path / "trained", "ROUND": 1, "SEED": 1, "DEADLINE": 0}
    for name, value in variables.items():
        monkeypatch.setenv(f"FEDLEDGER_{name}", str(value))
    app = ClientApp()
    app.train(mods=[LocalDpMod(100.0, 0.001, 1.0, 1e-5)])(train)
    fedledger.run_trainer(Adapter(app).run_task)
    trained = fedledger.load_arrays(tmp_path / "trained")
    np.testing.assert_allclose(trained["head"], head_value, atol=0.1)
    assert (trained["head"] != head_value).all()
    assert (trained["other"] != trained["embedding"]).all()
    assert np.array_equal(trained["head"], trained["embedding"]) == (head_value == 1.0)
