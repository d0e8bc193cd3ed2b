"""The sums of a query over one workstation's rows. Go's `query.Table` specifies them, and names no statistic.

With noise, each row's part of the sums depends on that row alone, and no row raises an exception. A workstation that
failed on a row would reveal it by its absence.
"""

import logging
import math
import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from fedledger._cells import MISSING_TEXTS, Cells, convert_to_floats, find_missing_texts, list_cells, parse_numbers
from fedledger._format import Array

LOGGER = logging.getLogger("fedledger.statistics")
DELIMITER_ATTRIBUTE = "fedledger.delimiter"
"""The key of `DataFrame.attrs` that has the delimiter of a CSV file's header."""
NO_DELIMITER = "\x1f"
"""The delimiter of a file with one column, whose cells a decimal comma must not divide."""

_LAYOUT_VERSION = 1
# The sum of this many terms fits int64.
_MAX_CHUNK_LENGTH = 1 << 24
_MAX_SUM = np.iinfo(np.int64).max
_MAX_EXACT_INTEGER = 1 << 53
_CODE_PATTERN = re.compile(r"^\s*[+-]?0[0-9]|[0-9.,][eE]")


class DataError(ValueError):
    """The rows do not fit the query. The message may quote a value, so the agent keeps it on the workstation."""


def report_problem(problem: str, fallback: str, *, has_noise: bool) -> None:
    """Raise DataError in an exact query. With noise, log `problem` and `fallback`, which says how it is handled."""
    if not has_noise:
        raise DataError(problem)
    LOGGER.warning("%s; because the query has noise, %s", problem, fallback)


class _Problem(NamedTuple):
    is_invalid: Array
    """For each row, whether it has the problem."""
    expected: str
    fallback: str = "such values count as missing"


class _Column(NamedTuple):
    indexes: Array
    """The category or bin of each row, or `length - 1` for a missing value."""
    length: int
    problems: list[_Problem]
    steps: Array | None = None
    """The rounded distance of each number from the column's center."""


def list_used_columns(query: Mapping[str, Any]) -> dict[int, Mapping[str, Any]]:
    """Return the columns that the tables of `query` read, by index."""
    if query["version"] != _LAYOUT_VERSION:
        raise RuntimeError(f"the query has version {query['version']}, expected {_LAYOUT_VERSION}; upgrade fedledger")
    indexes = {index for table in query["tables"] for index in (*table.get("axes", ()), *table.get("values", ()))}
    return {index: query["columns"][index] for index in sorted(indexes)}


def compute_sums(query: Mapping[str, Any], frame: pd.DataFrame, *, decimal_mark: str | None = None) -> list[Array]:
    """Return the int64 tensors of `query` over the rows of `frame`, in the order of the manifest."""
    has_noise = query.get("differential", False)
    if decimal_mark not in (None, ".", ","):
        raise ValueError(f"decimal_mark is {decimal_mark!r}, expected '.', ',' or None")
    if len(frame) > query["max_rows"]:
        # Dropping the last rows would let one row replace another. The agent's projection adds no sensitivity.
        problem = f"the table has {len(frame)} rows, expected at most the query's max_rows={query['max_rows']}"
        report_problem(problem, "the agent scales the sums down if they exceed that limit", has_noise=has_noise)
    delimiter = frame.attrs.get(DELIMITER_ATTRIBUTE)
    columns = {}
    for index, spec in list_used_columns(query).items():
        series = frame.iloc[:, find_column(frame.columns, spec["source"])]
        if has_noise and decimal_mark is None:
            _check_delimiter(spec, delimiter)
        columns[index] = _read_column(spec, series, decimal_mark, has_noise, delimiter)
        for problem_rows in columns[index].problems:
            _report_rows(series, problem_rows, has_noise)
    return [tensor for table in query["tables"] for tensor in _sum_table(table, columns, len(frame))]


def find_valid_rows(query: Mapping[str, Any], frame: pd.DataFrame, decimal_mark: str | None) -> Array:
    """Return whether each row has valid values in all columns of `query`, with any mark if `decimal_mark` is None."""
    is_valid = np.ones(len(frame), bool)
    for spec in list_used_columns(query).values():
        series = frame.iloc[:, find_column(frame.columns, spec["source"])]
        for problem in _read_column(spec, series, decimal_mark, has_noise=True, delimiter=NO_DELIMITER).problems:
            is_valid &= ~problem.is_invalid
    return is_valid


def _check_delimiter(spec: Mapping[str, Any], delimiter: str | None) -> None:
    """Refuse a header under which numbers are likely to be ambiguous, whether or not a row has such a number."""
    if delimiter not in (",", NO_DELIMITER, None) and max(map(abs, _get_bounds(spec))) >= 1000:
        raise DataError(
            f"the header's delimiter is {delimiter!r}, so 1.234 in column {spec['source']!r} could have a "
            "decimal mark or a separator of thousands; a query with noise needs --decimal-mark for that"
        )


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
    values = np.broadcast_to(values, cells.shape)
    totals = np.zeros(math.prod(shape), object)
    for start in range(0, len(cells), _MAX_CHUNK_LENGTH):
        chunk = slice(start, start + _MAX_CHUNK_LENGTH)
        sums = np.zeros(len(totals), np.int64)
        np.add.at(sums, cells[chunk], values[chunk])  # The weights of np.bincount are float64, which would round.
        totals += sums.astype(object)
    # Only a query with noise can have enough rows to saturate a sum. One that wrapped would reveal its last row.
    return totals.clip(-_MAX_SUM, _MAX_SUM).astype(np.int64).reshape(shape)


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


def _report_rows(series: "pd.Series[Any]", problem: _Problem, has_noise: bool) -> None:
    if problem.is_invalid.any():
        position = int(problem.is_invalid.argmax())
        cells = list_cells(series.iloc[position : position + 1])
        text = (
            f"column {series.name!r}, row {series.index[position]}: the value is {cells.texts[cells.codes[0]][:40]!r}, "
            f"expected {problem.expected} (invalid rows: {problem.is_invalid.sum()})"
        )
        report_problem(text, problem.fallback, has_noise=has_noise)


def _read_column(
    spec: Mapping[str, Any], series: "pd.Series[Any]", decimal_mark: str | None, has_noise: bool, delimiter: str | None
) -> _Column:
    if "categories" in spec:
        return _read_categories(spec, list_cells(series), decimal_mark, has_noise)
    if series.dtype.kind in "biuf":
        return _read_numbers(spec, convert_to_floats(series), [])
    return _read_numbers(spec, *_parse_cells(spec, list_cells(series), decimal_mark, has_noise, delimiter))


def _read_categories(spec: Mapping[str, Any], cells: Cells, decimal_mark: str | None, has_noise: bool) -> _Column:
    categories = spec["categories"]
    missing_index = len(categories)
    keys = [normalize_text(category) for category in categories]
    key_counts = Counter([*keys, *MISSING_TEXTS])
    exact_indexes = {category: index for index, category in enumerate(categories)}
    indexes_by_key = dict.fromkeys(MISSING_TEXTS, missing_index)
    # A text must match exactly if it could be two categories, or a category and a missing value, like "Na".
    indexes_by_key |= {key: index if key_counts[key] == 1 else -1 for index, key in enumerate(keys)}
    found = [
        exact_indexes.get(text.strip(), indexes_by_key.get(normalize_text(text), numeric_index))
        for text, numeric_index in zip(cells.texts, _match_numbers(categories, cells, decimal_mark), strict=True)
    ]
    if not has_noise:
        # A spreadsheet saves 250.0 as 250. Beside a cell that has kept its zero, 250 is another code.
        texts = {cells.texts[code].strip() for code in np.unique(cells.codes) if not cells.is_typed[code]}
        other_codes = {text.removesuffix(".0") for text in texts & set(categories)} - set(categories)
        found = [-1 if text.strip() in other_codes else index for text, index in zip(cells.texts, found, strict=True)]
    indexes = np.array(found, np.int64)[cells.codes]
    problem = _Problem(indexes < 0, f"one of {categories} or an empty cell")
    return _Column(np.where(problem.is_invalid, missing_index, indexes), missing_index + 1, [problem])


def _match_numbers(categories: list[str], cells: Cells, decimal_mark: str | None) -> list[int]:
    """Return for each text, such as 1,00 or TRUE, the index of the only category with its numeric value, or -1.

    Codes are no numbers: in ICD-9, 0410 is not 410, 250.10 is not 250.1, and 250.0 is not 250.00.
    """
    indexes_by_number: dict[float, list[int]] = {}
    for index, number in enumerate(parse_numbers(list_cells(pd.Series(categories, dtype=object)), ".")):
        if abs(number) < _MAX_EXACT_INTEGER and not _CODE_PATTERN.search(categories[index]):
            indexes_by_number.setdefault(float(number), []).append(index)
    readings = zip(*(parse_numbers(cells, mark).tolist() for mark in decimal_mark or ".,"), strict=True)
    found = []
    for text, is_typed, numbers in zip(cells.texts, cells.is_typed, readings, strict=True):
        indexes = {
            index
            for number in numbers
            for index in indexes_by_number.get(number, ())
            if is_typed
            or "." not in categories[index]
            or text.strip().replace(",", ".") == categories[index]
            or text.strip().lower() in ("false", "true")
        }
        found.append(indexes.pop() if len(indexes) == 1 and (is_typed or not _CODE_PATTERN.search(text)) else -1)
    return found


def _read_numbers(spec: Mapping[str, Any], numbers: Array, problems: list[_Problem]) -> _Column:
    """Round `numbers` to the column's decimals. The bounds and the bins apply to the rounded values."""
    lowest, highest, center = (spec.get(key, 0) for key in ("min", "max", "center"))
    scale = 10 ** spec.get("decimals", 0)
    problems.append(_Problem(np.isinf(numbers), "a finite number"))
    is_missing = ~np.isfinite(numbers)
    with np.errstate(over="ignore"):
        steps = np.where(is_missing, center, np.rint(numbers * scale))
    is_outside = ~is_missing & ((steps < lowest) | (steps > highest))
    problems.append(_Problem(is_outside, f"{lowest / scale:.12g} to {highest / scale:.12g}", "such values are clamped"))
    steps = steps.clip(lowest, highest).astype(np.int64)
    width = spec.get("bin_width")
    # Bins of one step give the maximum its own.
    starts = np.arange(lowest, highest + (width == 1), width) if width else [lowest, *spec.get("edges", ())]
    indexes = np.where(is_missing, len(starts), np.searchsorted(starts[1:], steps, side="right"))
    return _Column(indexes, len(starts) + 1, problems, np.where(is_missing, 0, steps - center))


def _get_bounds(spec: Mapping[str, Any]) -> tuple[float, float]:
    scale = 10 ** spec.get("decimals", 0)
    return spec.get("min", 0) / scale, spec.get("max", 0) / scale


def _parse_cells(
    spec: Mapping[str, Any], cells: Cells, decimal_mark: str | None, has_noise: bool, delimiter: str | None
) -> tuple[Array, list[_Problem]]:
    """Return each row's number, with NaN for a missing or invalid one."""
    if has_noise and delimiter in (",", None):
        decimal_mark = decimal_mark or "."
    numbers = parse_numbers(cells, decimal_mark or ".")
    is_ambiguous = np.zeros(len(numbers), bool)
    if decimal_mark is None:
        comma_numbers = parse_numbers(cells, ",")
        # Only the forms 1.234 and 1,234 have two values. They are ambiguous if the larger one is within the bounds.
        has_point, has_comma = abs(numbers) < abs(comma_numbers), abs(numbers) > abs(comma_numbers)
        larger = np.where(has_comma, numbers, comma_numbers)
        lowest, highest = _get_bounds(spec)
        is_ambiguous = (has_point | has_comma) & (lowest <= larger) & (larger <= highest)
        if has_noise:
            # Each cell may have either mark. Only a file of one column can get here with an ambiguous one.
            numbers = np.where(np.isnan(numbers) | has_comma, comma_numbers, numbers)
            is_ambiguous &= has_comma | (spec.get("decimals", 0) == 0)
        else:
            numbers[np.array(["," in text for text in cells.texts], bool)] = np.nan
            # A value such as 0.5 shows that the point is the decimal mark of the whole column.
            is_ambiguous &= not (np.isnan(comma_numbers) & ~np.isnan(numbers))[cells.codes].any()
    is_invalid = np.isnan(numbers) & ~find_missing_texts(cells)
    return np.where(is_ambiguous, np.nan, numbers)[cells.codes], [
        _Problem(is_invalid[cells.codes], f"a number like 1234{decimal_mark or '.'}5; --decimal-mark selects the mark"),
        _Problem(is_ambiguous[cells.codes], "--decimal-mark, because the mark could also separate thousands"),
    ]
