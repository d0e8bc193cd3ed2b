"""Trains published files whose tied weights are omitted. It downloads 600 MB from Hugging Face."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from huggingface_hub import hf_hub_download

import fedledger

TRAINER_SCRIPT = """
import sys
import fedledger, torch, transformers

config = transformers.AutoConfig.from_pretrained(sys.argv[1])
network = getattr(transformers, config.architectures[0])(config)
for task in fedledger.receive_tasks():
    network.load_state_dict(task.get_state_dict(network))
    tokens = torch.arange(100, 116)[None]
    network(input_ids=tokens, labels=tokens).loss.backward()
    torch.optim.SGD(network.parameters(), lr=0.001).step()
    task.send(network.state_dict(), sample_count=1)
"""


@pytest.mark.parametrize(
    ("repository", "embedding_name"),
    [("google-t5/t5-small", "shared.weight"), ("distilbert/distilgpt2", "transformer.wte.weight")],
)
def test_published_file_trains_unchanged(repository: str, embedding_name: str, tmp_path: Path) -> None:
    model_path = hf_hub_download(repository, "model.safetensors")
    command = [sys.executable, "-c", TRAINER_SCRIPT, hf_hub_download(repository, "config.json")]
    flags = [f"--model={model_path}", f"--output={tmp_path / 'trained'}", "--rounds=1"]
    subprocess.run(["fedledger", "demo", *flags, "--", *command], check=True, timeout=600)
    initial, trained = fedledger.load_arrays(model_path), fedledger.load_arrays(tmp_path / "trained")
    (tmp_path / "trained").unlink()
    assert trained.keys() == initial.keys()
    assert 0 < np.linalg.norm(trained[embedding_name] - initial[embedding_name]) <= 1
