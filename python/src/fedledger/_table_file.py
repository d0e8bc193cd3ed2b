"""Reads a workstation's table from a CSV or Parquet file."""

import array
import itertools
import re
from collections.abc import Callable, Collection, Iterable, Sequence
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet

from fedledger._cells import find_missing_texts, list_cells, simplify_array
from fedledger._csv_rows import Row, RowReader
from fedledger._format import Array
from fedledger._sums import DELIMITER_ATTRIBUTE, DataError, find_column, report_problem

_CHUNK_CELL_COUNT = 1 << 16
_SPREADSHEET_SIGNATURES = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")
_TOTAL_PATTERN = re.compile(
    r"\s*((?P<sum>(grand |sub)?total[se]?|sum(me)?|gesamt(summe|ergebnis)?)|mean|average|avg|median|mittelwert"
    r"|durchschnitt|minimum|maximum|sd|std(\.? ?dev)?|stdev|standard deviation|variance|count|anzahl"
    r"|(?P<first_name>min|max|n))\.?\s*:?\s*",
    re.IGNORECASE,
)
_ID_NAME_PATTERN = re.compile(r"(?i:(^|[\W_])(id|mrn|nr)$|^(patient|subject|case|name)?$)|[a-z](ID|Id)$")
# A name such as `id` often numbers a site or a visit.
_PATIENT_ID_PATTERN = re.compile(r"\s*((patient(en)?|pat|u?subj(ect)?|participant|person)[\W_]?(id|nr)|mrn)\s*", re.I)


def read_table(
    path: Path,
    sources: Collection[str],
    encoding: str = "utf-8",
    *,
    quoting: str | None = None,
    id_column: str | None = None,
    has_noise: bool = False,
    find_valid_rows: Callable[[pd.DataFrame], Array] = lambda frame: np.ones(len(frame), bool),
) -> pd.DataFrame:
    """Return a frame with the columns `sources`. The index is the row's number in a spreadsheet.

    With `has_noise`, only the header can raise DataError. `find_valid_rows` tells a note's lines from patients' rows.
    """
    with path.open("rb") as file:
        signature = file.read(4)
    if signature in _SPREADSHEET_SIGNATURES:
        raise DataError("the file is a spreadsheet or a ZIP archive, expected CSV or Parquet; save it as UTF-8 CSV")
    names = [*sources, id_column] if id_column else [*sources]
    if signature == b"PAR1":
        frame, is_first_column_unused = _read_parquet(path, names, id_column)
    else:
        reader = RowReader(_read_lines(path, encoding, has_noise), names, quoting, has_noise)
        positions = {find_column(reader.names, name) for name in names}
        is_first_column_unused = 0 not in positions
        if id_column is None:
            positions.update(_find_patient_ids(reader.names))
        frame = _create_frame(reader.read_rows(), reader.names, sorted(positions | {0}))
        lines = _create_frame(reader.joined_lines, reader.names, sorted(positions | {0}))
        _report_joined_rows(lines, find_valid_rows(lines), has_noise)
        frame.attrs[DELIMITER_ATTRIBUTE] = reader.delimiter
    if not id_column:
        if is_first_column_unused:
            frame = _remove_totals(frame, 0, has_noise, has_ids=False)
        for position in _find_patient_ids(frame.columns) if id_column is None else ():
            frame = _remove_totals(frame, position, has_noise, has_ids=True)
            frame = _remove_repeats(frame, position, has_noise, is_named_by_option=False)
        return frame
    id_position = find_column(frame.columns, id_column)
    return _remove_repeats(_remove_totals(frame, id_position, has_noise, has_ids=True), id_position, has_noise)


def check_quoting(path: Path, encoding: str, quoting: str | None) -> None:
    """Call `RowReader.check_quoting`, which needs no query. `read_table` reports all other faults of the file."""
    try:
        with path.open("rb") as file:
            if file.read(4) in (b"PAR1", *_SPREADSHEET_SIGNATURES):
                return
        header, *lines = _decode_lines(path, encoding, "backslashreplace")
    except (OSError, ValueError):
        return
    RowReader([header.removeprefix("\ufeff"), *lines], (), quoting, has_noise=False).check_quoting()


def _find_patient_ids(names: Iterable[str]) -> list[int]:
    """Return the position of the first column whose name says that it identifies a patient, if there is one."""
    return [position for position, name in enumerate(names) if _PATIENT_ID_PATTERN.fullmatch(name)][:1]


def _read_parquet(path: Path, sources: Collection[str], id_column: str | None) -> tuple[pd.DataFrame, bool]:
    """Also return whether the frame begins with the file's first column, of which only the labels are needed."""
    try:
        with pyarrow.parquet.ParquetFile(path) as file:
            names = file.schema_arrow.names
            positions = {find_column(names, source) for source in sources}
            # simplify_array gives all cells of a nested column the same text.
            is_nested = [pa.types.is_nested(getattr(kind, "storage_type", kind)) for kind in file.schema_arrow.types]
            is_text = simplify_array(pa.chunked_array([], file.schema_arrow.types[0])).type == pa.large_binary()
            has_labels = 0 not in positions and is_text and not is_nested[0] and names.count(names[0]) == 1
            if has_labels:
                positions.add(0)
            if id_column is None:
                positions.update(position for position in _find_patient_ids(names) if not is_nested[position])
            elif id_column and is_nested[find_column(names, id_column)]:
                raise DataError(f"--id-column {id_column!r} has a nested type, expected a text or a number in each row")
            table = file.read([names[position] for position in sorted(positions)])
    except pa.ArrowInvalid as error:
        raise DataError(str(error)) from error
    for index, name in enumerate(table.column_names):
        table = table.set_column(index, name, simplify_array(table[index]))
    frame: pd.DataFrame = table.to_pandas(types_mapper=pd.ArrowDtype, ignore_metadata=True)
    return frame.set_axis(range(1, len(frame) + 1)), has_labels


def _read_lines(path: Path, encoding: str, has_noise: bool) -> tuple[str, ...]:
    problem = f"the file is not {encoding} text; give its --encoding, or save it as UTF-8 CSV"
    try:
        try:
            lines = _decode_lines(path, encoding, "strict")
        except UnicodeDecodeError:
            report_problem(problem, "invalid bytes are escaped", has_noise=has_noise)
            lines = _decode_lines(path, encoding, "backslashreplace")
    except UnicodeError as error:  # UTF-16 without a byte order mark.
        raise DataError(problem) from error
    header = lines[0].removeprefix("\ufeff") if lines else ""
    if not header.strip():
        raise DataError("the first line is empty, expected the names of the columns")
    if "\0" in header:
        raise DataError(problem)
    lines[0] = header
    return tuple(lines)  # The garbage collector would traverse a list many times.


def _decode_lines(path: Path, encoding: str, errors: str) -> list[str]:
    with path.open(encoding=encoding, errors=errors, newline="") as file:
        return file.readlines()


def _create_frame(rows: Iterable[Row], names: Sequence[str], positions: Sequence[int]) -> pd.DataFrame:
    """Return the cells at `positions`. Arrow stores them in a fraction of the memory of Python's strings."""
    rows = iter(rows)
    numbers = array.array("q")
    columns: list[list[pa.Array]] = [[] for _ in positions]
    while True:
        cells: list[str] = []
        for number, row_cells in itertools.islice(rows, 1 + _CHUNK_CELL_COUNT // len(names)):
            numbers.append(number)
            cells += row_cells
        if not cells:
            break
        for position, column in zip(positions, columns, strict=True):
            column.append(pa.array(cells[position :: len(names)], pa.large_string()))
    arrays = [pd.arrays.ArrowExtensionArray(pa.chunked_array(column, pa.large_string())) for column in columns]
    frame = pd.DataFrame(dict(enumerate(arrays)), index=np.asarray(numbers))
    return frame.set_axis([names[position] for position in positions], axis="columns")


def _report_joined_rows(lines: pd.DataFrame, is_valid: Array, has_noise: bool) -> None:
    """Report the first row of which two `lines` would be patients by themselves."""
    numbers = lines.index[is_valid]
    numbers = numbers[numbers.duplicated()]
    if numbers.empty:
        return
    problem = (
        f"row {numbers[0]}: quotes enclose lines that are valid rows by themselves; give --quoting none if each line "
        "is a patient, or --quoting csv if they are one cell"
    )
    report_problem(problem, "they are one cell", has_noise=has_noise)


def _remove_totals(frame: pd.DataFrame, position: int, has_noise: bool, *, has_ids: bool) -> pd.DataFrame:
    """Remove the rows that the column at `position` labels as summaries. Each patient would change them too.

    Without `has_ids`, a label may be a site's code or a category, such as the extent of a resection.
    """
    cells = list_cells(frame.iloc[:, position])
    name = frame.columns[position].strip()
    has_names = name.lower() in ("name", "patient")
    matches = [_TOTAL_PATTERN.fullmatch(text) for text in cells.texts]
    is_label = [match is not None and not (has_names and match["first_name"]) for match in matches]
    is_total = np.array(is_label, bool)[cells.codes]
    if not has_ids:
        is_sum = np.array([bool(match and match["sum"]) for match in matches], bool)[cells.codes]
        # With noise, no row may depend on another.
        is_single = is_total & (np.bincount(cells.codes)[cells.codes] == 1) & (not has_noise)
        if _ID_NAME_PATTERN.search(name):
            is_total = is_sum | is_single
        else:
            is_footer = np.logical_and.accumulate(is_single[::-1])[::-1]
            is_total = is_footer & (not (is_sum & ~is_footer).any())
    advice = "delete it, or move the row or the column if it is a patient"
    return _remove_rows(
        frame, is_total, f"is labelled as a total or summary in column {frame.columns[position]!r}; {advice}", has_noise
    )


def _remove_repeats(
    frame: pd.DataFrame, id_position: int, has_noise: bool, *, is_named_by_option: bool = True
) -> pd.DataFrame:
    """Keep the first row of each patient. Without --id-column, a row needs no ID, and a noisy query only warns."""
    cells = list_cells(frame.iloc[:, id_position])
    indexes: dict[str, int] = {}
    patients = np.array([indexes.setdefault(text.strip(), len(indexes)) for text in cells.texts], int)[cells.codes]
    is_missing, is_repeated = find_missing_texts(cells)[cells.codes], pd.Index(patients).duplicated()
    name = frame.columns[id_position]
    if is_named_by_option:
        problem = f"has no {name!r} or that of an earlier row, expected one row for each patient"
        return _remove_rows(frame, is_missing | is_repeated, problem, has_noise)
    problem = f"has the {name!r} of an earlier row, expected one row for each patient; --id-column= omits this check"
    # Different patients may share a placeholder, or an ID that a spreadsheet has rounded.
    fallback = f"such rows count as patients, unless you give --id-column={name!r}"
    _report_rows(frame, is_repeated & ~is_missing, problem, fallback, has_noise)
    return frame


def _remove_rows(frame: pd.DataFrame, is_invalid: Array, problem: str, has_noise: bool) -> pd.DataFrame:
    _report_rows(frame, is_invalid, problem, "such rows are ignored", has_noise)
    return frame[~is_invalid] if is_invalid.any() else frame


def _report_rows(frame: pd.DataFrame, is_invalid: Array, problem: str, fallback: str, has_noise: bool) -> None:
    if is_invalid.any():
        problem = f"row {frame.index[is_invalid.argmax()]} {problem} (such rows: {is_invalid.sum()})"
        report_problem(problem, fallback, has_noise=has_noise)
