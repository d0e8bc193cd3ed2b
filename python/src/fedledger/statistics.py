"""Answer a query from a table with one row for each patient. It needs the extra `statistics`.

    fedledger workstation run --study cohort -- fedledger-statistics patients.csv

Only sums leave this process, and the agent masks them.
"""

import argparse
import base64
import json
import logging.handlers
import os
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

try:
    import pandas as pd

    from fedledger._table_file import check_quoting, read_table
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"{error}; run `pip install 'fedledger[statistics]'`", name=error.name) from error

from fedledger._format import StoredTensor, encode_file
from fedledger._runner import run_trainer
from fedledger._sums import LOGGER, DataError, compute_sums, find_valid_rows, list_used_columns
from fedledger._task import Outcome, Task
from fedledger._transport import find_socket_path

__all__ = ["DataError", "answer_query", "evaluate_model", "send_rows"]


def answer_query(
    frame: pd.DataFrame, directory: str | os.PathLike[str] | None = None, *, decimal_mark: str | None = None
) -> None:
    """Answer the agent's query from `frame`. `receive_tasks` describes `directory`, and `send_rows` the mark."""
    run_trainer(lambda task: send_rows(task, frame, decimal_mark=decimal_mark), directory, restart_timeout=None)


def evaluate_model(predict: Callable[[Task], pd.DataFrame], directory: str | os.PathLike[str] | None = None) -> None:
    """Answer the agent's query from the rows that `predict` returns for `Task.get_evaluated_model`."""
    run_trainer(lambda task: send_rows(task, predict(task.get_evaluated_model())), directory, restart_timeout=None)


def send_rows(task: Task, frame: pd.DataFrame, *, decimal_mark: str | None = None) -> Outcome:
    """Hand the sums over `frame` to the agent. `decimal_mark` is that of the numbers in text columns.

    In an exact query, an invalid value raises DataError. With noise, it is logged, and clamped or counted as missing.
    """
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


def _read_rows(query: Mapping[str, Any], options: argparse.Namespace) -> pd.DataFrame:
    return read_table(
        options.path,
        [column["source"] for column in list_used_columns(query).values()],
        options.encoding,
        quoting=options.quoting,
        id_column=options.id_column,
        has_noise=query.get("differential", False),
        find_valid_rows=lambda frame: find_valid_rows(query, frame, options.decimal_mark),
    )


def _check_table(options: argparse.Namespace) -> None:
    """Read the table as a task would, and exit with 1 after any error or warning."""
    try:
        query = json.loads(base64.b64decode(json.load(options.check)["terms"]["query"]["definition"]))
    except (ValueError, LookupError, TypeError):
        sys.exit(f"--check: {options.check.name} has no query, expected the output of `fedledger study show --json`")
    handler = logging.handlers.BufferingHandler(capacity=sys.maxsize)
    LOGGER.addHandler(handler)
    frame = _read_rows(query, options)
    compute_sums(query, frame, decimal_mark=options.decimal_mark)
    if handler.buffer:
        sys.exit("\n".join(f"{options.path}: {record.getMessage()}" for record in handler.buffer))
    print(f"{options.path}: all {len(frame)} rows fit the query")


def _parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Answer a fedledger query from a table with one row for each patient.")
    parser.add_argument("path", type=Path, help="a Parquet file, or a CSV file whose first line names the columns")
    parser.add_argument("--encoding", default="utf-8", help="of a CSV file, such as cp1252 or utf-16 (default: utf-8)")
    parser.add_argument(
        "--decimal-mark",
        choices=(".", ","),
        metavar="MARK",
        help=". or , and the other may then separate thousands (default: ., and a number must be unambiguous)",
    )
    parser.add_argument(
        "--quoting",
        choices=("csv", "none"),
        help="csv if quotes enclose cells, also over several lines; none if they are plain text and each line is a row",
    )
    parser.add_argument(
        "--id-column",
        metavar="NAME",
        help="the column that identifies a patient, to detect repeats; empty for none (default: one with a name such "
        "as patient_id or mrn, whose repeats still count in a query with noise)",
    )
    parser.add_argument(
        "--check",
        type=argparse.FileType("rb"),
        metavar="FILE",
        help="only check the table against the output of `fedledger study show QUERY --json` in FILE, or - for a pipe",
    )
    parser.add_argument("--directory", help="of a running agent, unless the agent has started this command")
    return parser.parse_args()


def main() -> None:
    """Run the command fedledger-statistics."""
    options = _parse_options()

    def answer_task(task: Task) -> None:
        send_rows(task, _read_rows(_get_query(task), options), decimal_mark=options.decimal_mark)

    try:
        # A command starts after its workstation has checked in, when a refusal would reveal the row.
        if options.check or find_socket_path(options.directory) is not None:
            check_quoting(options.path, options.encoding, options.quoting)
        if options.check:
            _check_table(options)
        else:
            run_trainer(answer_task, options.directory, restart_timeout=None)
    except (DataError, OSError, LookupError) as error:
        sys.exit(f"{options.path}: {error}")


if __name__ == "__main__":
    main()
