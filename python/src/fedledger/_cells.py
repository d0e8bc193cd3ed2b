"""Converts the cells of a column to texts and numbers. No cell raises an exception or changes another cell's result."""

from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa

from fedledger._format import Array

MISSING_TEXTS = ("", "na", "n/a", "#n/a", "<na>", "nan", "null")
_INVALID_TEXT = "\ufffd"
_SPACE_SEPARATORS = " '\u00a0\u2019\u202f"


class Cells(NamedTuple):
    """The distinct cells of a column. `pandas.factorize` would merge True with 1, and texts that differ after a NUL."""

    codes: Array
    """For each row, an index of `texts`."""
    texts: list[str]
    is_typed: Array
    """For each text, whether it is the form of a value that is no string. Its decimal mark is then the point."""


def list_cells(series: "pd.Series[Any]") -> Cells:
    """Return the cells of `series`, with an empty text for a null."""
    if isinstance(series.dtype, pd.CategoricalDtype):
        cells = list_cells(pd.Series(series.cat.categories))
        codes = np.append(cells.codes, len(cells.texts))[series.cat.codes]
        return Cells(codes, [*cells.texts, ""], np.append(cells.is_typed, False))
    if series.dtype.kind in "biuf":
        # The addition replaces -0, which would otherwise stand for all zeros if it came first.
        codes, values = pd.factorize(convert_to_floats(series) + 0.0 if series.dtype.kind == "f" else series)
        return Cells(codes, [*map(str, values), ""], np.ones(len(values) + 1, bool))  # The code of a null is -1.
    if isinstance(series.dtype, pd.ArrowDtype):
        return _list_arrow_cells(series.array.__arrow_array__())
    indexes: dict[tuple[str, bool], int] = {}
    codes = np.array([indexes.setdefault(_format_cell(value), len(indexes)) for value in series.to_numpy(object)], int)
    return Cells(codes, [text for text, _ in indexes], np.array([is_typed for _, is_typed in indexes], bool))


def simplify_array(array: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return `array` with a type that all of Arrow's functions take. Only the type decides the conversion."""
    if isinstance(array.type, pa.BaseExtensionType):
        return simplify_array(pa.chunked_array([chunk.storage for chunk in array.chunks], array.type.storage_type))
    if pa.types.is_dictionary(array.type):
        values = [simplify_array(pa.chunked_array([chunk.dictionary])).take(chunk.indices) for chunk in array.chunks]
        value_type = simplify_array(pa.chunked_array([], array.type.value_type)).type
        return pa.chunked_array([chunk for part in values for chunk in part.chunks], value_type)
    if pa.types.is_nested(array.type) or pa.types.is_duration(array.type):  # A cast would drop the unit.
        return pa.chunked_array([pa.repeat(pa.scalar(f"<{array.type}>".encode(), pa.large_binary()), len(array))])
    # Arrow does not validate the UTF-8 of a Parquet file, so texts stay bytes until Python decodes them.
    return array.cast(pa.large_binary()) if "string" in str(array.type) or "binary" in str(array.type) else array


def _list_arrow_cells(array: pa.ChunkedArray) -> Cells:
    array = simplify_array(array)
    is_typed = array.type != pa.large_binary()
    if is_typed:
        array = array.cast(pa.large_string()).cast(pa.large_binary())
    encoded = array.fill_null(b"").combine_chunks().dictionary_encode()
    # Unlike a replacement character, the escapes keep binary IDs apart.
    texts = [value.decode(errors="backslashreplace") for value in encoded.dictionary.to_pylist()]
    return Cells(encoded.indices.to_numpy(), texts, np.full(len(texts), is_typed))


def _format_cell(value: object) -> tuple[str, bool]:
    if value is None or value is pd.NaT:
        return "", False
    if isinstance(value, str):
        value = value.encode(errors="replace")  # Arrow refuses a lone surrogate.
    if isinstance(value, bytes):
        return value.decode(errors="backslashreplace"), False
    try:
        return str(value).encode(errors="replace").decode(), True
    except Exception:  # Such as the ValueError for an integer of over 4,300 digits.
        return _INVALID_TEXT, True


def convert_to_floats(series: "pd.Series[Any]") -> Array:
    """Return a numeric column as float64. A float32 becomes the shortest decimal that gives it, as in a CSV file."""
    if getattr(series.dtype, "numpy_dtype", series.dtype) == np.float32:
        array = pa.array(series.to_numpy(np.float32, na_value=np.nan))
        return np.asarray(array.cast(pa.large_string()).cast(pa.float64()))
    return np.asarray(series.to_numpy(np.float64, na_value=np.nan))


def parse_numbers(cells: Cells, decimal_mark: str) -> Array:
    """Return the value of each text, or NaN. The other mark, a space or an apostrophe may separate thousands."""
    texts = pd.Series(cells.texts, dtype=pd.ArrowDtype(pa.large_string())).str.strip().str.lower()
    texts = texts.str.replace("^false$", "0", regex=True).str.replace("^true$", "1", regex=True)
    texts = texts.str.replace("\u2212", "-", regex=False)
    numbers = np.full(len(texts), np.nan)
    for mark, is_selected in ((".", cells.is_typed), (decimal_mark, ~cells.is_typed)):
        separator = f"[{'.,'.replace(mark, '')}{_SPACE_SEPARATORS}]"
        plain = f"(?:[0-9]+[{mark}]?[0-9]*|[{mark}][0-9]+)(?:e[+-]?[0-9]+)?"
        grouped = f"[1-9][0-9]{{0,2}}(?:{separator}[0-9]{{3}})+(?:[{mark}][0-9]*)?"
        is_number = is_selected & texts.str.contains(f"^[+-]?(?:{plain}|{grouped})$").to_numpy(bool)
        digits = texts[is_number].str.replace(separator, "", regex=True).str.replace(mark, ".", regex=False)
        numbers[is_number] = digits.to_numpy(object).astype(np.float64)
    return numbers


def find_missing_texts(cells: Cells) -> Array:
    """Return whether each of the texts is a missing value."""
    return np.array([text.strip().lower() in MISSING_TEXTS for text in cells.texts], bool)
