"""Runs the Windows build of the agent and of `audit` under Wine, against native validators: `make test-wine`."""

import json
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import fedledger
from founded_consortium import found_consortium, start_process

PROGRAM_DIRECTORY = Path(__file__).parents[3] / "bin/windows"
WINDOWS_PROGRAM = ["wine", str(PROGRAM_DIRECTORY / "fedledger.exe")]
# Round 1 fails. Round 2 hangs beside a descendant that keeps creating a file, and round 3 fails if that continues.
TRAINER_SCRIPT = """@echo off
if "%1"=="worker" goto work
if %FEDLEDGER_ROUND%==1 exit 3
if %FEDLEDGER_ROUND%==2 start /b cmd /c train.bat worker
if %FEDLEDGER_ROUND%==2 ping -n 120 127.0.0.1 > nul
if not exist heartbeat exit 4
del heartbeat
ping -n 4 127.0.0.1 > nul
if exist heartbeat exit 5
copy /b "%FEDLEDGER_INPUT%" "%FEDLEDGER_OUTPUT%"
exit 0
:work
echo running > heartbeat
goto work
"""


def install_random_library(path: Path) -> None:
    """Go's runtime imports ProcessPrng, which Wine 8.0 lacks. This library forwards it to Wine's RtlGenRandom."""
    if not path.exists():
        Path("exports.def").write_text("EXPORTS\nProcessPrng = advapi32.SystemFunction036\n")
        subprocess.run(["ld", "-m", "i386pep", "--shared", "--entry=0", "-o", path, "exports.def"], check=True)


@pytest.fixture(autouse=True)
def create_wine_prefix(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    with tempfile.TemporaryDirectory() as prefix:
        monkeypatch.setenv("WINEPREFIX", prefix)
        monkeypatch.setenv("WINEDEBUG", "-all")
        subprocess.run(["wine", "wineboot", "--init"], check=True, timeout=180)
        install_random_library(Path(prefix, "drive_c/windows/system32/bcryptprimitives.dll"))
        yield
        subprocess.run(["wineserver", "--kill"], check=False)


def test_agent_and_audit_run_on_windows(tmp_path: Path) -> None:
    durable_tests = "-test.run=ExclusiveLock|BesideAReader"
    subprocess.run(["wine", PROGRAM_DIRECTORY / "durable.test.exe", durable_tests], check=True, timeout=120)
    fedledger.save_model([np.zeros(3)], "model")
    Path("train.bat").write_text(TRAINER_SCRIPT, newline="\r\n")
    settings = ["submit_timeout=15s"]
    with found_consortium(tmp_path / "model", 5, *settings) as directories, ExitStack() as stack:
        run = ["workstation", "run", "--last-round=3", "--directory"]
        copy_model = ["sh", "-c", 'cp "$FEDLEDGER_INPUT" "$FEDLEDGER_OUTPUT"']
        for directory in directories[1:]:
            stack.enter_context(start_process("fedledger", *run, str(directory), "--", *copy_model))
        subprocess.run(
            [*WINDOWS_PROGRAM, *run, directories[0], "--", "cmd", "/c", "train.bat"], check=True, timeout=180
        )

        def run_on_windows(arguments: str) -> bytes:
            return subprocess.check_output(
                [*WINDOWS_PROGRAM, *arguments.split()], cwd=directories[0].parent, timeout=120
            )

        records = json.loads(run_on_windows("workstation status --json --directory w0"))["rounds"]
        assert [record["outcome"] for record in records] == ["trainer_failed", "late", "finalized"]
        assert "exit status 3" in records[0]["reason"]
        assert run_on_windows("workstation init --directory new --name new --max-sample-count 1").startswith(b"new,")
        for _ in range(2):
            run_on_windows("audit sync log --genesis genesis.json --key-directory auditor")
        run_on_windows("audit verify log --genesis genesis.json")
