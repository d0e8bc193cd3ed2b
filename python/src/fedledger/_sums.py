"""The sums of a query over one workstation's rows. Go's `query.Table` specifies them, and names no statistic."""

import math
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple, NoReturn

import numpy as np
import pandas as pd

from fedledger._format import Array

_LAYOUT_VERSION = 1
_MISSING_TEXTS = ("", "na", "n/a", "#n/a", "<na>", "nan", "null")
_NUMBER_PATTERN = r"[+-]?(?:[0-9]+\.?[0-9]*|\.[0-9]+)(?:e[+-]?[0-9]+)?"


class DataError(ValueError):
    """The rows do not fit the query. The message may quote a value, so the agent keeps it on the workstation."""


class _Column(NamedTuple):
    indexes: Array
    """The category or bin of each row, or `length - 1` for a missing value."""
    length: int
    steps: Array | None = None
    """The rounded distance of each number from the column's center."""


def list_used_columns(query: Mapping[str, Any]) -> dict[int, Mapping[str, Any]]:
    """Return the columns that the tables of `query` read, by index."""
    if query["version"] != _LAYOUT_VERSION:
        raise RuntimeError(f"the query has version {query['version']}, expected {_LAYOUT_VERSION}; upgrade fedledger")
    indexes = {index for table in query["tables"] for index in (*table.get("axes", ()), *table.get("values", ()))}
    return {index: query["columns"][index] for index in sorted(indexes)}


def compute_sums(query: Mapping[str, Any], frame: pd.DataFrame, *, decimal_mark: str = ".") -> list[Array]:
    """Return the int64 tensors of `query` over the rows of `frame`, in the order of the manifest."""
    if len(frame) > query["max_rows"]:
        raise DataError(f"the table has {len(frame)} rows, expected at most the query's max_rows={query['max_rows']}")
    columns = {}
    for index, spec in list_used_columns(query).items():
        series = frame.iloc[:, find_column(frame.columns, spec["source"])]
        is_categorical = "categories" in spec
        columns[index] = _read_categories(spec, series) if is_categorical else _read_numbers(spec, series, decimal_mark)
    return [tensor for table in query["tables"] for tensor in _sum_table(table, columns, len(frame))]


def _sum_table(table: Mapping[str, Any], columns: Mapping[int, _Column], row_count: int) -> list[Array]:
    shape = [columns[axis].length for axis in table.get("axes", ())]
    cells = np.zeros(row_count, np.int64)
    for axis in table.get("axes", ()):
        cells = cells * columns[axis].length + columns[axis].indexes
    if "values" not in table:
        return [_sum_cells(cells, 1, shape)]
    is_incomplete = np.logical_or.reduce([columns[key].indexes == columns[key].length - 1 for key in table["values"]])
    tensors = [_sum_cells(2 * cells + is_incomplete, 1, [*shape, 2])]
    steps = {key: columns[key].steps * ~is_incomplete for key in table["values"]}
    tensors += [_sum_cells(cells, math.prod(steps[key] for key in term), shape) for term in table["terms"]]
    return tensors


def _sum_cells(cells: Array, values: Array | int, shape: list[int]) -> Array:
    sums = np.zeros(math.prod(shape), np.int64)
    np.add.at(sums, cells, values)  # The weights of np.bincount are float64, which would round.
    return sums.reshape(shape)


def normalize_text(value: object) -> str:
    """Return what remains equal when people or spreadsheets write a name or category in another way."""
    text = unicodedata.normalize("NFC", str(value)).strip().casefold()
    return text.removesuffix(".0") if re.fullmatch(r"-?[0-9]+\.0", text) else text


def find_column(names: Iterable[object], source: str) -> int:
    """Return the position of the one column named `source`."""
    texts = [str(name) for name in names]
    positions = [position for position, text in enumerate(texts) if text == source] or [
        position for position, text in enumerate(texts) if normalize_text(text) == normalize_text(source)
    ]
    if len(positions) != 1:
        raise DataError(f"the header has {len(positions)} columns named {source!r}, expected 1: {texts!s:.200}")
    return positions[0]


def _refuse_rows(series: "pd.Series[Any]", is_invalid: Array, expected: str) -> NoReturn:
    position = int(is_invalid.argmax())
    raise DataError(
        f"column {series.name!r}, row {series.index[position]}: the value is {str(series.iloc[position])[:40]!r}, "
        f"expected {expected} (invalid rows: {is_invalid.sum()})"
    )


def _read_categories(spec: Mapping[str, Any], series: "pd.Series[Any]") -> _Column:
    categories = spec["categories"]
    missing_index = len(categories)
    keys = [normalize_text(category) for category in categories]
    key_counts = Counter([*keys, *_MISSING_TEXTS])
    exact_indexes = {category: index for index, category in enumerate(categories)}
    indexes_by_key = dict.fromkeys(_MISSING_TEXTS, missing_index)
    # A text must match exactly if it could be two categories, or a category and a missing value, like "Na".
    indexes_by_key |= {key: index if key_counts[key] == 1 else -1 for index, key in enumerate(keys)}
    if set(keys) == {"0", "1"}:
        indexes_by_key |= {"false": indexes_by_key["0"], "true": indexes_by_key["1"]}
    codes, values = pd.factorize(series)
    found = [exact_indexes.get(str(value).strip(), indexes_by_key.get(normalize_text(value), -1)) for value in values]
    indexes = np.array([*found, missing_index])[codes]  # The code of a missing value is -1.
    if (indexes < 0).any():
        _refuse_rows(series, indexes < 0, f"one of {categories} or an empty cell")
    return _Column(indexes, missing_index + 1)


def _read_numbers(spec: Mapping[str, Any], series: "pd.Series[Any]", decimal_mark: str) -> _Column:
    numbers = _parse_numbers(series, decimal_mark)
    lowest, highest, center = (spec.get(key, 0) for key in ("min", "max", "center"))
    width = spec.get("bin_width")
    # Bins of one step give the maximum its own.
    starts = range(lowest, highest + (width == 1), width) if width else [lowest, *spec.get("edges", ())]
    scale = 10 ** spec.get("decimals", 0)
    # The edges take the type of the numbers, because the float32 nearest to 0.7 is below the float64 nearest to it.
    edges = (np.array([*starts, highest]) / scale).astype(numbers.dtype)
    is_invalid = (numbers < edges[0]) | (numbers > edges[-1])
    if is_invalid.any():
        _refuse_rows(series, is_invalid, f"{lowest / scale:.12g} to {highest / scale:.12g}")
    is_missing = np.isnan(numbers)
    indexes = np.where(is_missing, len(starts), np.searchsorted(edges[1:-1], numbers, side="right"))
    # Only the rounding error of a float32 can pass a bound here.
    steps = np.rint(numbers.astype(np.float64) * scale).clip(lowest, highest)
    return _Column(indexes, len(starts) + 1, np.where(is_missing, 0, steps - center).astype(np.int64))


def _parse_numbers(series: "pd.Series[Any]", decimal_mark: str) -> Array:
    """Return floats, with NaN for a missing value."""
    dtype = series.dtype.categories.dtype if isinstance(series.dtype, pd.CategoricalDtype) else series.dtype
    if series.dtype.kind in "biu" or dtype.kind == "f":
        is_float32 = getattr(dtype, "numpy_dtype", dtype) == np.float32
        return np.asarray(series.to_numpy(np.float32 if is_float32 else np.float64, na_value=np.nan))
    codes, values = pd.factorize(series)
    # The code of a missing value is -1, which selects the appended text.
    texts = pd.concat([pd.Series(values).astype("string[pyarrow]"), pd.Series([""], dtype="string[pyarrow]")])
    texts = texts.str.strip().str.lower().replace({"false": "0", "true": "1"})
    texts = texts.mask(texts.isin(_MISSING_TEXTS).to_numpy())
    is_valid = texts.str.fullmatch(_NUMBER_PATTERN.replace(r"\.", f"[{decimal_mark}]"), na=True).to_numpy(bool)
    if not is_valid.all():
        _refuse_rows(series, ~is_valid[codes], f"a number like 1234{decimal_mark}5; --decimal-mark selects the mark")
    numbers = texts.str.replace(decimal_mark, ".", regex=False).astype("float64[pyarrow]")
    return np.asarray(numbers.to_numpy(np.float64, na_value=np.nan)[codes])
