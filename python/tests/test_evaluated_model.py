"""A command gets the model that a query evaluates; `fedledger` must be on PATH."""

import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

from founded_consortium import HOSPITALS, found_consortium, start_process

QUERY = 'name = "evaluation"\nprivacy = "exact"\nmodel = "current"\nquestions = [{ kind = "count" }]\n'


def test_evaluated_file_has_all_tied_tensors(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def run_command(arguments: str, hospital: str) -> None:
        command = ["fedledger", *arguments.split(), f"--directory={directories[0].parent / hospital}"]
        subprocess.run(command, check=True, timeout=120)

    monkeypatch.chdir(tmp_path)
    model = {"embedding": np.ones(2), "head": np.ones(2)}
    safetensors.numpy.save_file(model, "model", {"fedledger.tied": '{"head": "embedding"}'})
    Path("query.toml").write_text(QUERY)
    with found_consortium(tmp_path / "model", 4, "check_in_timeout=2s") as directories, ExitStack() as stack:
        run_command("governance propose query query.toml", HOSPITALS[0])
        for hospital in HOSPITALS[1:3]:
            run_command("governance approve 1", hospital)
        for hospital in HOSPITALS:
            run_command("governance show 1 --wait", hospital)
            run_command("study join evaluation", hospital)
        script = f'cp "$FEDLEDGER_EVALUATED_MODEL" "{tmp_path}/copy" && mv "{tmp_path}/copy" "{tmp_path}/evaluated"'
        flags = [f"--directory={directories[0]}", "--study=evaluation"]
        stack.enter_context(start_process("fedledger", "workstation", "run", *flags, "--", "sh", "-c", script))
        deadline = time.monotonic() + 120
        while not Path("evaluated").exists():
            assert time.monotonic() < deadline
            time.sleep(0.1)
    assert set(safetensors.numpy.load_file("evaluated")) == set(model)
