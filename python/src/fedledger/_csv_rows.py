"""Divides the lines of a CSV file into rows, with the reader of the standard library."""

import csv
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from fedledger._sums import NO_DELIMITER, DataError, normalize_text, report_problem

_DELIMITERS = ",;\t|"
_MAX_CELL_LENGTH = (1 << 31) - 1
# R's write.table starts each row with its number, for which the header has no cell.
_ROW_NAME_PATTERN = re.compile(r'"[0-9]+"')
_QUOTING_ADVICE = "give --quoting none if quotes are plain text in this file"

Row = tuple[int, list[str]]
"""The number of a row in a spreadsheet, and its cells."""


@dataclass
class RowReader:
    """The header and the options decide the format. With noise, a malformed row costs no other row."""

    lines: Sequence[str]
    sources: Collection[str]
    quoting: str | None
    has_noise: bool
    names: list[str] = field(init=False)
    delimiter: str = field(init=False)
    joined_lines: list[Row] = field(default_factory=list, init=False)
    """The lines that have the cells of a whole row, although quotes have joined them with another such line."""
    _start: int = field(init=False)
    """The index of the next line."""
    _problems: dict[str, tuple[str, int]] = field(default_factory=dict, init=False)

    def __post_init__(self) -> None:
        csv.field_size_limit(_MAX_CELL_LENGTH)
        keys = {normalize_text(source) for source in self.sources}
        headers = {delimiter: self._parse_header(delimiter) for delimiter in NO_DELIMITER + _DELIMITERS}
        self.delimiter, (self.names, self._start) = max(
            headers.items(), key=lambda item: (len(keys & set(map(normalize_text, item[1][0]))), len(item[1][0]))
        )

    def check_quoting(self) -> None:
        """Refuse a file in which quotes may join rows, if another quote shows that its writer does not quote cells."""
        if self.quoting is not None or self._has_plain_tabs():
            return
        text, delimiter = "".join(self.lines), re.escape(self.delimiter)
        offsets: dict[str, int] = {}
        for match in re.finditer(rf'(?<![^{delimiter}\r\n])"((?:[^"]++|"")*+)"(?![^{delimiter}\r\n])|"', text):
            cell = match[1]
            if cell is None:
                offsets.setdefault("stray", match.start())
            elif cell.count(self.delimiter) >= len(self.names) - 1 and re.search(r"[\r\n]", cell):
                offsets.setdefault("joining", match.start())
        if len(offsets) == 2:
            stray, joining = (len(re.split(r"\r\n?|\n", text[: offsets[key]])) for key in ("stray", "joining"))
            raise DataError(
                f"line {stray} has a quote that encloses no cell, so the one in line {joining} may join several "
                f"patients; {_QUOTING_ADVICE}, or else --quoting csv"
            )

    def _has_plain_tabs(self) -> bool:
        """Return whether the header is that of tab-separated values, whose standard has no quoting."""
        return self.delimiter == "\t" and '"' not in self.lines[0]

    def _parse_header(self, delimiter: str) -> tuple[list[str], int]:
        """Return the names and the number of their lines."""
        if self.quoting == "none":
            return next(csv.reader(self.lines, delimiter=delimiter, quoting=csv.QUOTE_NONE)), 1
        reader = csv.reader(self.lines, delimiter=delimiter, strict=True)
        try:
            return next(reader), reader.line_num
        except csv.Error:
            return next(csv.reader(self.lines[:1], delimiter=delimiter)), 1

    def read_rows(self) -> Iterator[Row]:
        """Yield the rows after the header. Each has one cell for each of `names`."""
        number = 1
        while self._start < len(self.lines):
            for cells in self._read_regular_rows(number):
                number += 1
                yield number, cells
            if self._start < len(self.lines):
                number += 1
                irregular_cells = self._read_irregular_row(self.lines[self._start], number)
                self._start += 1
                if irregular_cells is not None:
                    yield number, irregular_cells
        for fallback, (problem, row_count) in self._problems.items():
            report_problem(f"{problem} (such rows: {row_count})", fallback, has_noise=True)

    def _read_regular_rows(self, number: int) -> Iterator[list[str]]:
        """Yield the rows after row `number`, up to the first that is malformed or empty."""
        offset = self._start
        lines = map(self.lines.__getitem__, range(offset, len(self.lines)))
        reader = self._create_reader(lines, self.quoting != "none", is_strict=True)
        try:
            for cells in reader:
                number += 1
                end = offset + reader.line_num
                if end == self._start + 1:
                    if len(cells) != len(self.names) or not (cells[0].strip() or "".join(cells).strip()):
                        return
                elif len(cells) != len(self.names) or not self._join_lines(self.lines[self._start : end], number):
                    return
                self._start = end
                yield cells
        except csv.Error:
            return

    def _join_lines(self, lines: Sequence[str], number: int) -> bool:
        """Return whether `lines`, which quotes join, are one row. Stray quotes in two rows have the same bytes."""
        if self.quoting == "csv":
            return True
        rows = [(number, cells) for line in lines if (cells := self._split_line(line))]
        if len(rows) < 2:
            return True
        if self.has_noise and self._has_plain_tabs():
            problem = f"row {number}: quotes enclose lines that are whole rows; give --quoting csv or --quoting none"
            self._add_problem(problem, "each line of a tab-separated file is a row")
            return False
        self.joined_lines += rows
        return True

    def _split_line(self, line: str) -> list[str] | None:
        """Return the cells of `line` alone, if they match the header with or without quoting."""
        for has_quoting in (self.quoting != "none", False):
            cells = next(self._create_reader([line.rstrip("\r\n")], has_quoting)) or [""]
            if len(cells) == len(self.names):
                return cells
        return None

    def _read_irregular_row(self, line: str, number: int) -> list[str] | None:
        """Return the cells of `line`, or None if it is no patient."""
        if len(self.names) > 1 and not line.strip(" \r\n"):
            return None
        reader = self._create_reader([line, ""], self.quoting != "none")
        quoted_cells = next(reader)
        has_open_quote = reader.line_num > 1
        cells = self._split_line(line)
        if cells is not None and not "".join(cells).strip() and not has_open_quote:
            # A spreadsheet writes such a row for an unused one, and for a patient without any value.
            is_counted = len(cells) == 1 or '"' in line
            problem = f"row {number} is empty; delete it, or write NA in it if it is a patient"
            self._add_problem(problem, "it counts as a patient" if is_counted else "it counts as no patient")
            return cells if is_counted else None
        # Most tab-separated files have no quoting, so their stray quotes are no error.
        is_text = cells is not None and self.delimiter == "\t" and self.quoting is None
        if has_open_quote and not is_text:
            problem = f"row {number}: a cell starts with a quote, but does not end with one, or the row has a wrong "
            problem += f"number of cells; {_QUOTING_ADVICE}"
            self._add_problem(problem, "the line is read alone" if cells else "the line is ignored")
        elif len(quoted_cells) != len(self.names) and not is_text:
            if len(quoted_cells) == len(self.names) + 1 and '"' in self.lines[0] and _ROW_NAME_PATTERN.match(line):
                cells = quoted_cells[1:]
            elif cells is None and len(quoted_cells) > len(self.names) and not any(quoted_cells[len(self.names) :]):
                cells = quoted_cells[: len(self.names)]
            problem = f"Row #{number}: Expected {len(self.names)} columns, got {len(quoted_cells)}"
            self._add_problem(
                problem, "a row name or surplus delimiters are ignored" if cells else "the row is ignored"
            )
        return cells

    def _create_reader(self, lines: Iterable[str], has_quoting: bool, *, is_strict: bool = False) -> Any:
        return csv.reader(
            lines,
            delimiter=self.delimiter,
            quoting=csv.QUOTE_MINIMAL if has_quoting else csv.QUOTE_NONE,
            strict=is_strict,
        )

    def _add_problem(self, problem: str, fallback: str) -> None:
        if not self.has_noise:
            raise DataError(problem)
        first_problem, row_count = self._problems.get(fallback, (problem, 0))
        self._problems[fallback] = first_problem, row_count + 1
