"""Runs the cohort example, which compares its answers with those of other libraries."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE = Path(__file__).parents[3] / "examples/cohort"


def test_cohort_example(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    directory = tmp_path / "cohort"
    subprocess.check_call([EXAMPLE / "run.sh", directory], timeout=300)
    assert ',"age_group=[70, 100]; ecog=3",all,count,,1,9,true' in (directory / "cohort-export.csv").read_text()

    # The comparison must notice a single patient.
    pooled = directory / "pooled.csv"
    pooled.write_text("".join(pooled.read_text().splitlines(keepends=True)[:-1]))
    comparison = subprocess.run([sys.executable, EXAMPLE / "compare.py"], cwd=directory, capture_output=True, text=True)
    assert comparison.returncode == 1
    assert "cohort: ('log-rank test', 'p_value') is" in comparison.stdout
