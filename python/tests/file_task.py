"""A task without an agent."""

from pathlib import Path
from typing import Any

import fedledger
from fedledger._format import parse_file


def create_task(model_path: Path, output_path: Path, **fields: Any) -> fedledger.Task:
    """Return a task of round 3 with seed 42, whose update is written to `output_path`."""

    def write_output(parts: list[memoryview]) -> fedledger.Outcome:
        output_path.write_bytes(b"".join(parts))
        return fedledger.Outcome("unknown")

    return fedledger.Task(3, 0, 42, parse_file(model_path.read_bytes()), write_output, **fields)
