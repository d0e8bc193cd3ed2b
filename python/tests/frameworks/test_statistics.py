"""Compares the sums of the statistics trainer with those of Go's plain implementation, for many forms of a table."""

import io
import itertools
import json
import os
import subprocess
import sys
import unicodedata
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import fedledger
from fedledger._sums import DataError, compute_sums
from fedledger._table_file import read_table

_GOLDEN_PATH = Path(__file__).parents[3] / "internal/query/testdata/golden.txt"
GOLDEN = {
    name: json.loads(text) for name, text in (line.split(" ", 1) for line in _GOLDEN_PATH.read_text().splitlines())
}
QUERY = GOLDEN["definition"]
ROWS: str = GOLDEN["rows"]
SOURCES = [column["source"] for column in QUERY["columns"]]


def read_frame() -> pd.DataFrame:
    return pd.read_csv(io.StringIO(ROWS))


def check_sums(sums: list[Any]) -> None:
    assert [list(tensor.shape) for tensor in sums] == [spec["shape"] for spec in GOLDEN["manifest"]["tensors"][:-1]]
    assert [tensor.ravel().tolist() for tensor in sums] == GOLDEN["sums"]


@pytest.mark.parametrize(
    "convert",
    [
        lambda frame: frame,
        lambda frame: frame.convert_dtypes(),
        lambda frame: frame.convert_dtypes(dtype_backend="pyarrow"),
        lambda frame: frame.astype(object),
        lambda frame: frame.astype("category"),
        lambda frame: frame.astype({"risk": "float32", "weight": "Float32", "died": bool, "predicted": float}),
        lambda frame: frame.set_axis(["same"] * len(frame)).rename(columns=str.upper),
    ],
)
def test_frames_give_the_sums_of_go(convert: Callable[[pd.DataFrame], pd.DataFrame], tmp_path: Path) -> None:
    frame = convert(read_frame())
    check_sums(compute_sums(QUERY, frame))
    frame.to_parquet(tmp_path / "rows")
    check_sums(compute_sums(QUERY, read_table(tmp_path / "rows", SOURCES)))


@pytest.mark.parametrize(
    ("text", "encoding", "decimal_mark"),
    [
        (ROWS, "utf-8", "."),
        ("\ufeff" + ROWS.replace("\n", "\r\n").rstrip(), "utf-8", "."),
        (ROWS.replace(",", "\t"), "utf-16", "."),
        (ROWS.replace(",", ";").replace(".", ","), "cp1252", ","),
        (ROWS.replace(",", " , ").replace(",  ,", ",NA,").lower(), "utf-8", "."),
        (ROWS + "\n\r\n  \n", "utf-8", "."),
        (read_frame().assign(note='two\nlines, "quoted"').to_csv(), "utf-8", "."),
        (read_frame().astype({"died": float, "predicted": bool}).to_csv(quoting=1), "utf-8", "."),
    ],
    ids=range(8),
)
def test_csv_files_give_the_sums_of_go(text: str, encoding: str, decimal_mark: str, tmp_path: Path) -> None:
    (tmp_path / "rows").write_bytes(text.encode(encoding))
    check_sums(compute_sums(QUERY, read_table(tmp_path / "rows", SOURCES, encoding), decimal_mark=decimal_mark))


@pytest.mark.parametrize(
    ("source", "value", "expected"),
    [
        ("age", "101", r"column 'age', row 7: the value is '101', expected 18 to 100 \(invalid rows: 1\)"),
        ("weight", "29.94", "row 7: the value is '29.94', expected 30 to 200"),
        ("weight", "70,5", "row 7: the value is '70,5', expected a number like 1234.5"),
        ("weight", "inf", "expected a number"),
        ("sex", "None", r"column 'sex', row 7: the value is 'None', expected one of \['F', 'M'\]"),
    ],
)
def test_invalid_value_names_its_column_and_row(source: str, value: str, expected: str, tmp_path: Path) -> None:
    frame = read_frame().astype(object)
    frame.loc[5, source] = value
    frame.to_csv(tmp_path / "rows", index=False)
    with pytest.raises(DataError, match=expected):
        compute_sums(QUERY, read_table(tmp_path / "rows", SOURCES))


def add_notes(*notes: str) -> bytes:
    """Return ROWS with an unquoted last column that starts with `notes`."""
    cells = itertools.chain(["note"], notes, itertools.repeat(""))
    return "".join(f"{line},{cell}\n" for line, cell in zip(ROWS.splitlines(), cells, strict=False)).encode()


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"", "the first line is empty"),
        (ROWS.encode()[:-12], "Row #61: Expected 11 columns, got"),
        (ROWS.replace("weight", "mass").encode(), "0 columns named 'weight'"),
        (ROWS.replace("weight", "age").encode(), "2 columns named 'age'"),
        (ROWS.replace("F", "é").encode("cp1252"), "give its --encoding"),
        (add_notes('"tall', "short"), "row 2: .* quote"),
        (add_notes("short", '"tall', "short", '"very" tall'), "row 3: .* quote"),
        (ROWS.replace("\n", "\n" + "," * 10 + "\n", 1).encode(), "row 2 is empty"),
    ],
    ids=range(8),
)
def test_damaged_file_is_refused(content: bytes, expected: str, tmp_path: Path) -> None:
    (tmp_path / "rows").write_bytes(content)
    with pytest.raises(DataError, match=expected):
        read_table(tmp_path / "rows", SOURCES)


@pytest.mark.parametrize("text", ['age\n50\n""\n60\n', "age\n50\n\n60\n"])
def test_missing_value_in_the_only_column_is_not_dropped(text: str, tmp_path: Path) -> None:
    (tmp_path / "rows").write_text(text)
    with pytest.raises(DataError, match="row 3 is empty"):
        read_table(tmp_path / "rows", ["age"])


# A spreadsheet's unused row and a patient without any value have the same bytes.
@pytest.mark.parametrize(
    "text",
    [
        pd.DataFrame({"age": [50, None], "sex": ["F", None]}).to_csv(index=False),
        pd.DataFrame({"age": [50, None]}).to_csv(index=False),
        "\ufeffage;sex\r\n50;F\r\n;\r\n;\r\n",
        'age,sex\n50,F\n"", ',
        "age\r\n50\r\n\r\n",
    ],
    ids=range(5),
)
def test_empty_last_row_is_refused(text: str, tmp_path: Path) -> None:
    (tmp_path / "rows").write_bytes(text.encode())
    with pytest.raises(DataError, match="row 3 is empty"):
        read_table(tmp_path / "rows", ["age"])


@pytest.mark.parametrize("text", ["age,sex\n50,F\nNA,\n", "id,age\n1,50\n2,\n", "age\n50\nNA"])
def test_last_patient_without_any_value_is_counted(text: str, tmp_path: Path) -> None:
    (tmp_path / "rows").write_text(text)
    assert len(read_table(tmp_path / "rows", ["age"])) == 2


def sum_column(column: dict[str, Any], values: Any, /, **table: Any) -> list[Any]:
    query = {"version": 1, "max_rows": 1 << 24, "columns": [{"source": "x", **column}], "tables": [table]}
    return [tensor.tolist() for tensor in compute_sums(query, pd.DataFrame({"x": values}))]


def test_declared_category_is_never_missing_or_another_one() -> None:
    column = {"categories": ["NA", "a", "A", "01", "1", "é"]}
    values = ["NA", "A", "A", "01", "1.0", unicodedata.normalize("NFD", "É"), "", None]
    assert sum_column(column, values, axes=[0]) == [[1, 0, 2, 1, 1, 1, 2]]


def test_missing_value_is_not_counted_as_a_category_in_another_case() -> None:
    with pytest.raises(DataError, match="row 1: the value is 'NA'"):
        sum_column({"categories": ["Na", "K"]}, ["Na", "NA"], axes=[0])


def test_booleans_are_numbers_in_any_form() -> None:
    assert sum_column({"max": 1}, [True, "TRUE", "false", None], values=[0], terms=[[0]]) == [[3, 1], 2]


@pytest.mark.parametrize("is_categorical", [False, True])
@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_value_on_an_edge_starts_its_bin(dtype: Any, is_categorical: bool) -> None:
    numbers = (np.arange(10) / 10).astype(dtype)
    values = pd.Categorical(numbers) if is_categorical else numbers
    column = {"min": 0, "max": 9, "decimals": 1}
    assert sum_column(column | {"bin_width": 1}, values, axes=[0]) == [[1] * 10 + [0]]
    assert sum_column(column | {"bin_width": 3}, values, axes=[0]) == [[3, 3, 4, 0]]


def test_sums_beyond_float64_are_exact() -> None:
    column = {"min": 0, "max": 1 << 20, "center": 1 << 19}
    sums = sum_column(column, np.ones(100_001), values=[0], terms=[[0, 0]])
    assert sums == [[100_001, 0], 100_001 * ((1 << 19) - 1) ** 2]


def test_row_limit_and_empty_table(tmp_path: Path) -> None:
    with pytest.raises(DataError, match="60 rows, expected at most the query's max_rows=59"):
        compute_sums(QUERY | {"max_rows": 59}, read_frame())
    (tmp_path / "rows").write_text(ROWS.splitlines()[0])
    assert not any(tensor.any() for tensor in compute_sums(QUERY, read_table(tmp_path / "rows", SOURCES)))


@pytest.mark.parametrize("manifest", ["manifest", "noisy-manifest"])
def test_command_sends_the_sums_without_the_row_count(manifest: str, tmp_path: Path) -> None:
    specs = GOLDEN[manifest]["tensors"]
    fedledger.save_model({spec["name"]: np.zeros(spec["shape"]) for spec in specs}, tmp_path / "input")
    (tmp_path / "rows.csv").write_text(ROWS)
    fields = {"ROUND": 1, "DEADLINE": 0, "SEED": 0, "INPUT": "input", "OUTPUT": "output", "QUERY": json.dumps(QUERY)}
    environment = os.environ | {f"FEDLEDGER_{name}": str(value) for name, value in fields.items()}
    subprocess.check_call([sys.executable, "-m", "fedledger.statistics", "rows.csv"], cwd=tmp_path, env=environment)
    arrays = fedledger.load_arrays(tmp_path / "output")
    check_sums([arrays[spec["name"]] for spec in GOLDEN["manifest"]["tensors"][:-1]])
    assert b'"fedledger.sample_count": "1"' in (tmp_path / "output").read_bytes()
