"""Reads a workstation's table from a CSV or Parquet file."""

import csv
import functools
from collections.abc import Collection
from pathlib import Path

import pandas as pd
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet

from fedledger._sums import DataError, find_column, normalize_text

_DELIMITERS = ",;\t|"
_MAX_HEADER_LENGTH = 1 << 20


def read_table(path: Path, sources: Collection[str], encoding: str = "utf-8") -> pd.DataFrame:
    """Return the columns `sources`. The index is the row's number in a spreadsheet, without blank lines."""
    with path.open("rb") as file:
        is_parquet = file.read(4) == b"PAR1"
    try:
        return _read_parquet(path, sources) if is_parquet else _read_csv(path, sources, encoding)
    except UnicodeError as error:
        raise DataError(f"the file is not {encoding} text; give its --encoding, or save it as UTF-8 CSV") from error
    except (pa.ArrowInvalid, csv.Error) as error:
        raise DataError(str(error)) from error


def _read_parquet(path: Path, sources: Collection[str]) -> pd.DataFrame:
    with pyarrow.parquet.ParquetFile(path) as file:
        names = file.schema_arrow.names
        table = file.read(sorted({names[find_column(names, source)] for source in sources}))
    frame: pd.DataFrame = table.to_pandas(types_mapper=pd.ArrowDtype, ignore_metadata=True)
    return frame.set_axis(range(1, len(frame) + 1))


def _read_csv(path: Path, sources: Collection[str], encoding: str) -> pd.DataFrame:
    with path.open(encoding=encoding, newline="") as file:
        header = file.readline(_MAX_HEADER_LENGTH).removeprefix("\ufeff")
        # This decodes all lines. Arrow would report an invalid byte as a conversion error of some column.
        line_count = sum(1 for _ in file)
    if not header.strip():
        raise DataError("the first line is empty, expected the names of the columns")
    keys = {normalize_text(source) for source in sources}
    names_by_delimiter = {delimiter: next(csv.reader([header], delimiter=delimiter)) for delimiter in _DELIMITERS}
    delimiter, names = max(
        names_by_delimiter.items(), key=lambda item: (len(keys & set(map(normalize_text, item[1]))), len(item[1]))
    )
    positions = sorted({find_column(names, source) for source in sources})
    # The reader of pandas would fill up a short row with missing values. Arrow's refuses it.
    labels = [str(position) for position in range(len(names))]
    table = pyarrow.csv.read_csv(
        path,
        pyarrow.csv.ReadOptions(column_names=labels, encoding=encoding, use_threads=False),  # Errors name the row.
        pyarrow.csv.ParseOptions(
            delimiter=delimiter,
            newlines_in_values=True,
            ignore_empty_lines=len(names) > 1,
            invalid_row_handler=lambda row: "error" if row.text.strip() else "skip",
        ),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(labels, pa.string())),
    ).slice(1)
    if line_count > len(table):
        _check_quotes(path, encoding, delimiter)
    _check_empty_rows(table)
    frame: pd.DataFrame = table.select(positions).to_pandas(types_mapper=pd.ArrowDtype)
    frame = frame.set_axis([names[position] for position in positions], axis="columns")
    return frame.set_axis(range(2, len(table) + 2))


def _check_quotes(path: Path, encoding: str, delimiter: str) -> None:
    """Refuse an unclosed quote, after which Arrow reads the following rows as part of the cell."""
    row_count = 0
    with path.open(encoding=encoding, newline="") as file:
        try:
            for _ in csv.reader(file, delimiter=delimiter, strict=True):
                row_count += 1
        except csv.Error as error:
            raise DataError(f"row {row_count + 1}: a cell starts with a quote, but does not end with one") from error


def _check_empty_rows(table: pa.Table) -> None:
    """Refuse a row of empty cells. A spreadsheet writes one for an unused row, and for a patient without any value."""
    has_text = [pyarrow.compute.not_equal(pyarrow.compute.utf8_trim_whitespace(column), "") for column in table.columns]
    is_empty = ~functools.reduce(pyarrow.compute.or_, has_text).to_numpy()
    if is_empty.any():
        raise DataError(
            f"row {is_empty.argmax() + 2} is empty; delete it, or write NA in it if it is a patient "
            f"(empty rows: {is_empty.sum()})"
        )
