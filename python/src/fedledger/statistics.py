"""Answer a query from a table with one row for each patient. It needs the extra `statistics`.

    fedledger workstation run --study cohort -- fedledger-statistics patients.csv

Only sums leave this process, and the agent masks them.
"""

import argparse
import os
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

try:
    import pandas as pd

    from fedledger._table_file import read_table
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"{error}; run `pip install 'fedledger[statistics]'`", name=error.name) from error

from fedledger._format import StoredTensor, encode_file
from fedledger._runner import run_trainer
from fedledger._sums import DataError, compute_sums, list_used_columns
from fedledger._task import Outcome, Task

__all__ = ["DataError", "answer_query", "evaluate_model", "send_rows"]


def answer_query(frame: pd.DataFrame, directory: str | os.PathLike[str] | None = None) -> None:
    """Answer the agent's query from `frame`. `directory` is as in `receive_tasks`."""
    run_trainer(lambda task: send_rows(task, frame), directory, restart_timeout=None)


def evaluate_model(predict: Callable[[Task], pd.DataFrame], directory: str | os.PathLike[str] | None = None) -> None:
    """Answer the agent's query from the rows that `predict` returns for `Task.get_evaluated_model`."""
    run_trainer(lambda task: send_rows(task, predict(task.get_evaluated_model())), directory, restart_timeout=None)


def send_rows(task: Task, frame: pd.DataFrame, *, decimal_mark: str = ".") -> Outcome:
    """Hand the sums over `frame` to the agent. A value outside the query's bounds or categories raises DataError."""
    query = _get_query(task)
    metadata = task._create_metadata("sample_count", 1)  # The count is public, unlike the number of rows.
    sums = compute_sums(query, frame, decimal_mark=decimal_mark)
    # The model has one more tensor, for the noise or the salt. The agent checks the names and shapes.
    tensors = {name: StoredTensor("I64", array) for name, array in zip(task._model, sums, strict=False)}
    task._is_sent = True
    return task._send_file(encode_file(tensors, metadata))


def _get_query(task: Task) -> Mapping[str, Any]:
    if task.query is None:
        raise DataError("the task is no query; start the agent with `fedledger workstation run --study QUERY`")
    return task.query


def main() -> None:
    """Run the command fedledger-statistics."""
    parser = argparse.ArgumentParser(description="Answer a fedledger query from a table with one row for each patient.")
    parser.add_argument("path", type=Path, help="a Parquet file, or a CSV file whose first line names the columns")
    parser.add_argument("--encoding", default="utf-8", help="of a CSV file, such as cp1252 or utf-16 (default: utf-8)")
    parser.add_argument("--decimal-mark", default=".", choices=(".", ","), metavar="MARK", help=". (default) or ,")
    parser.add_argument("--directory", help="of a running agent, unless the agent has started this command")
    options = parser.parse_args()

    def answer_task(task: Task) -> None:
        sources = [column["source"] for column in list_used_columns(_get_query(task)).values()]
        send_rows(task, read_table(options.path, sources, options.encoding), decimal_mark=options.decimal_mark)

    try:
        run_trainer(answer_task, options.directory, restart_timeout=None)
    except (DataError, OSError, LookupError) as error:
        sys.exit(f"{options.path}: {error}")


if __name__ == "__main__":
    main()
