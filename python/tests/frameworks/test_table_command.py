"""Runs fedledger-statistics and send_rows on malformed, ambiguous and neighboring tables."""

import base64
import csv
import io
import json
import random
import sys
from collections.abc import Callable, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest

import fedledger
from fedledger import _sums, statistics
from file_task import create_task

WEIGHT = {"source": "weight", "decimals": 1, "min": 0, "max": 3000, "center": 1500, "edges": [57, 750]}
BIRTH_WEIGHT = {"source": "weight", "min": 0, "max": 7000, "center": 3500, "edges": [1000, 2500]}
DIED = {"source": "died", "categories": ["0", "1"]}
TABLES = [{"axes": [0]}, {"axes": [1]}, {"values": [0], "terms": [[0], [0, 0]]}]
NAMES = ["bins", "died", "counts", "sum", "squares"]
BOUNDS = [1, 1, 1, 1500, 1500**2]
INVALID_TEXTS = [
    *("300.1", "-1", "1e999", "-1e308", "inf", "9" * 5000, "abc", "", " ", "NA", "1,0", "70,5", "1.234", "TRUE", "2"),
    *('"', '"a', 'a"', '"a" b', "\0", "1\0x", "\ufffd", "\u0661", "Total", "x" * 200_000),
]


def create_query(has_noise: bool = False, weight: dict[str, Any] = WEIGHT, max_rows: int = 1000) -> dict[str, Any]:
    return {"version": 1, "differential": has_noise, "max_rows": max_rows, "columns": [weight, DIED], "tables": TABLES}


@pytest.fixture(autouse=True)
def save_input(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.chdir(tmp_path)
    fedledger.save_model({name: np.zeros(1) for name in NAMES}, "input")


def load_sums() -> list[Any]:
    arrays = fedledger.load_arrays("output")
    return [arrays[name].tolist() for name in NAMES]


def run_command(content: str | bytes, query: dict[str, Any], *flags: str) -> list[Any]:
    """Return the sums of the command, as the agent would start it."""
    Path("rows").write_bytes(content if isinstance(content, bytes) else content.encode(errors="surrogateescape"))
    fields = {"ROUND": 1, "DEADLINE": 0, "SEED": 0, "INPUT": "input", "OUTPUT": "output", "QUERY": json.dumps(query)}
    with pytest.MonkeyPatch.context() as patch:
        for name, value in fields.items():
            patch.setenv(f"FEDLEDGER_{name}", str(value))
        patch.setattr(sys, "argv", ["fedledger-statistics", "rows", *flags])
        statistics.main()
    return load_sums()


def send_frame(frame: pd.DataFrame, query: dict[str, Any]) -> list[Any]:
    statistics.send_rows(create_task(Path("input"), Path("output"), query=query), frame)
    return load_sums()


def check_neighbors(first: list[Any], second: list[Any]) -> None:
    for first_sums, second_sums, bound in zip(first, second, BOUNDS, strict=True):
        assert abs(np.subtract(first_sums, second_sums)).sum() <= bound


def join_cells(rows: Sequence[Sequence[str]], delimiter: str) -> str:
    return "".join(delimiter.join(row) + "\n" for row in rows)


def quote_cells(rows: Sequence[Sequence[str]], delimiter: str) -> str:
    output = io.StringIO()
    csv.writer(output, delimiter=delimiter).writerows(rows)
    return output.getvalue()


def encode_parquet(**columns: Any) -> bytes:
    output = io.BytesIO()
    pyarrow.parquet.write_table(pa.table(columns), output)
    return output.getvalue()


@pytest.mark.parametrize(
    ("format_rows", "delimiter", "texts", "flags"),
    [
        (quote_cells, ",", ["a\nb", "x\ntired, weak, pale, dizzy", "x\n1,70,1,x\n2,70,1,x\nend", "\r", "\udcff"], []),
        (quote_cells, ",", ["x\n1,70,1,x\n2,70,1,x\n3,70,1,x"], []),
        (quote_cells, ",", ["x\n1,70,1,x\n2,70,1,x\n3,70,1,x"], ["--quoting=csv"]),
        (quote_cells, ";", ["x\n1;70;1;x\n2;70;1;x\n3;70;1;x"], ["--decimal-mark=,", "--quoting=csv"]),
        (quote_cells, "\t", ["a\nb\nc"], []),
        (quote_cells, "\t", ["x\n1\t70\t1\tx\n2\t70\t1\tx\n3\t70\t1\tx"], ["--quoting=csv"]),
        (join_cells, "\t", ["\udcff"], []),
        (join_cells, ",", ["a,b", "a\nb"], ["--quoting=none"]),
    ],
)
def test_no_line_fails_a_noisy_query_or_moves_it_by_more_than_one_row(
    format_rows: Callable[..., str], delimiter: str, texts: list[str], flags: list[str]
) -> None:
    generator = random.Random(1)
    query = create_query(has_noise=True, max_rows=12)
    pool = [*INVALID_TEXTS, *texts]

    def draw_row(text: str) -> list[str]:
        row = [str(generator.randrange(99)), str(generator.randrange(300)), generator.choice("01"), "note"]
        row[generator.randrange(4)] = text
        return row

    for text in [*pool, *texts * 4]:
        rows = [["id", "weight", "died", "note"], *(draw_row(generator.choice(pool)) for _ in range(12))]
        first = run_command(format_rows(rows, delimiter), query, *flags)
        assert sum(first[0]) > 6
        rows.insert(generator.randrange(1, 14), draw_row(text))
        check_neighbors(first, run_command(format_rows(rows, delimiter), query, *flags))


@pytest.mark.parametrize("line", ['1,70,1,"open', '"', '"1,70,1,x', "1", "1,2,3,4,5", ",,,", "\0", "\udcff,\udcfe,1,x"])
def test_malformed_line_costs_a_noisy_query_no_other_row(line: str) -> None:
    header, rows = "id,weight,died,note\n", '1,70,1,x\n2,80,0,"two,\nlines"\n3,90,0,""\n' * 5
    query = create_query(has_noise=True)
    check_neighbors(run_command(header + rows * 2, query), run_command(f"{header}{rows}{line}\n{rows}", query))


def test_noisy_query_survives_random_bytes() -> None:
    generator = random.Random(2)
    alphabet = [b",", b",", b"\t", b'"', b"\n", b"\r", b"1", b"70", b".", b" ", b"\0", b"\xff", b"e", b"-", b"\x1f"]
    for header in [b"weight,died\n", b"weight\tdied\n"] * 40:
        content = b"".join(generator.choices(alphabet, k=300))
        assert sum(run_command(header + content, create_query(has_noise=True))[0]) <= len(content.splitlines())


@pytest.mark.parametrize(
    "value",
    [*INVALID_TEXTS, "\ud800", b"\xff", True, 1e308, -np.inf, 10**5000, [1], {}, 1j, pd.NaT, pd.NA, Decimal("sNaN")],
    ids=lambda value: type(value).__name__,
)
@pytest.mark.parametrize("categories", [["0", "1"], ["1", "2"]])
def test_no_cell_of_a_frame_fails_a_noisy_query_or_changes_another_row(value: Any, categories: list[str]) -> None:
    query = create_query(has_noise=True, max_rows=5)
    query["columns"][1] = DIED | {"categories": categories}
    first = send_frame(pd.DataFrame({"weight": [1.234] * 5, "died": [1] * 5}), query)
    for weight, died in ((1.234, 1), ("1.234", "1")):
        frame = pd.DataFrame({"weight": [value, *[weight] * 5], "died": [value, *[died] * 5]}, dtype=object)
        check_neighbors(first, send_frame(frame, query))


@pytest.mark.parametrize(
    "column",
    [
        pa.array([b"\xff", b"1"]).view(pa.string()),
        pa.array([b"\xff", b"1"]),
        pa.array([np.inf, 1], pa.float32()),
        pa.array(["x", "1"]).dictionary_encode(),
        pa.array([(1 << 64) - 1, 1], pa.uint64()),
        pa.array([1 << 62, 1], pa.timestamp("ms")),
    ],
    ids=range(6),
)
def test_no_cell_of_a_parquet_file_fails_a_noisy_query(column: Any) -> None:
    query = create_query(has_noise=True)
    check_neighbors(*(run_command(encode_parquet(weight=rows, died=rows), query) for rows in (column, column[1:])))


def test_noisy_query_clamps_numbers_and_counts_other_values_as_missing(caplog: pytest.LogCaptureFixture) -> None:
    sums = run_command("weight;died\n301;1\n-5;2\nx;0\n150,0;0\n", create_query(has_noise=True, max_rows=3))
    assert sums == [[1, 0, 2, 1], [2, 1, 1], [3, 1], 0, 2 * 1500**2]
    assert "row 2: the value is '301', expected 0 to 300 (invalid rows: 2)" in caplog.text


def test_noisy_query_reads_rows_with_the_row_names_of_r() -> None:
    query = create_query(has_noise=True)
    assert run_command('"weight","died"\n"1",70,0\n"2",80,1\n', query) == run_command(
        "weight,died\n70,0\n80,1\n", query
    )


def test_sum_of_too_many_rows_saturates(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_sums, "_MAX_CHUNK_LENGTH", 1)
    query = create_query(has_noise=True, weight={"source": "weight", "max": 1 << 31, "edges": [1, 2]})
    assert send_frame(pd.DataFrame({"weight": [1 << 31] * 3, "died": 0}), query)[-1] == (1 << 63) - 1


@pytest.mark.parametrize("delimiter", "\t,")
def test_stray_quotes_drop_no_patient(delimiter: str) -> None:
    notes = ["note", "none", '"dizzy (truncated', "none", 'scar of 2"', "none"]
    content = join_cells(
        [["70", "1", note] if note != "note" else ["weight", "died", note] for note in notes], delimiter
    )
    with pytest.raises(SystemExit, match="row 3: quotes enclose lines that are valid rows"):
        run_command(content, create_query())
    assert run_command(content, create_query(has_noise=True), "--quoting=none")[2] == [5, 0]
    if delimiter == "\t":
        assert run_command(content, create_query(has_noise=True))[2] == [5, 0]
    assert run_command(content.replace("weight", '"weight"'), create_query(has_noise=True))[2] == [3, 0]
    assert run_command(content, create_query(), "--quoting=none")[2] == [5, 0]
    assert run_command(content, create_query(), "--quoting=csv")[2] == [3, 0]


@pytest.mark.parametrize("delimiter", "\t,;")
def test_point_between_thousands_needs_a_decimal_mark(delimiter: str) -> None:
    content = join_cells([["weight", "died"], ["3.250", "0"], ["980", "0"]], delimiter)
    query = create_query(weight=BIRTH_WEIGHT)
    with pytest.raises(SystemExit, match=r"row 2: the value is '3\.250', expected --decimal-mark"):
        run_command(content, query)
    assert run_command(content, query, "--decimal-mark=,")[3] == 3250 + 980 - 7000
    assert run_command(content, query, "--decimal-mark=.")[3] == 3 + 980 - 7000
    assert run_command(content.replace("980", "980.25"), query)[3] == 3 + 980 - 7000


def test_only_the_header_decides_the_decimal_mark_of_a_noisy_query() -> None:
    query = create_query(has_noise=True, weight=BIRTH_WEIGHT)
    for delimiter in ";\t|":
        with pytest.raises(SystemExit, match="needs --decimal-mark"):
            run_command(f"weight{delimiter}died\n", query)
    assert run_command('weight,died\n3.250,0\n"3,250",0\n"9,500",0\n', query)[2:4] == [[3, 0], 3 + 3250 + 7000 - 10500]
    assert run_command("weight\n3.250\n0,5\n", query | {"columns": [BIRTH_WEIGHT] * 2})[2] == [1, 1]


@pytest.mark.parametrize("has_noise", [False, True])
def test_category_total_in_the_first_column_is_a_patient(has_noise: bool) -> None:
    content = "resection,weight,died\nsubtotal,70,0\nwedge,70,0\ntotal,70,0\n"
    assert run_command(content, create_query(has_noise))[2] == [3, 0]


@pytest.mark.parametrize("is_parquet", [False, True])
@pytest.mark.parametrize("labels", [["Total"], ["Mean", "Min", "Max"], ["Average:", "Std. Dev.", "N"], ["Mittelwert"]])
@pytest.mark.parametrize("names", [("patient_id", "note"), ("Nr", "note"), ("note", "mrn"), ("ward", "note")])
def test_summary_rows_are_no_patients(is_parquet: bool, labels: list[str], names: tuple[str, str]) -> None:
    columns = {name: ["", ""] + [""] * len(labels) if name == "note" else ["7", "8", *labels] for name in names}
    columns |= {"weight": ["70"] * (2 + len(labels)), "died": ["0"] * (2 + len(labels))}
    content = encode_parquet(**columns) if is_parquet else pd.DataFrame(columns).to_csv(index=False)
    with pytest.raises(SystemExit, match="is labelled as a total"):
        run_command(content, create_query())
    if "ward" not in names and ("Nr" not in names or labels == ["Total"]):
        assert run_command(content, create_query(has_noise=True))[2] == [2, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site's code can be the same word")
def test_mean_in_a_first_column_is_no_patient_with_noise() -> None:
    assert run_command("Nr,weight,died\n7,70,0\n8,70,0\nMean,70,0\n", create_query(has_noise=True))[2] == [2, 0]


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize(("name", "code"), [("site_id", "SD"), ("case", "N"), ("id", "Average")])
def test_code_in_a_first_column_is_no_summary_label(has_noise: bool, name: str, code: str) -> None:
    content = f"{name},weight,died\n{code},70,0\nLA,70,0\n{code},70,0\n"
    assert run_command(content, create_query(has_noise))[2] == [3, 0]


def test_total_is_refused_below_codes_that_are_labels() -> None:
    with pytest.raises(SystemExit, match="row 5 is labelled as a total"):
        run_command("smoker,weight,died\nN,70,0\nY,70,0\nN,70,0\nTotal,210,0\n", create_query())


@pytest.mark.parametrize("last_label", ["Range", ""])
def test_mean_among_ids_is_refused_above_an_unknown_label(last_label: str) -> None:
    with pytest.raises(SystemExit, match="row 3 is labelled as a total"):
        run_command(f"id,weight,died\n1,70,0\nMean,70,0\n{last_label},0,0\n", create_query())


def test_unused_first_column_of_timestamps_is_not_read() -> None:
    content = encode_parquet(time=pa.array([1], pa.timestamp("s", "Unknown/Zone")), weight=["70"], died=["0"])
    assert run_command(content, create_query())[2] == [1, 0]


@pytest.mark.parametrize("has_noise", [False, True])
def test_first_name_is_no_summary_label(has_noise: bool) -> None:
    assert run_command("name,weight,died\nMin,70,0\nEva,70,0\nMax,70,0\n", create_query(has_noise))[2] == [3, 0]


@pytest.mark.parametrize(
    "identifiers",
    [
        pa.array(["a", "b", "a"], pa.string_view()),
        pa.array([b"\xfe" * 16, b"\xff" * 16, b"\xfe" * 16], pa.uuid()),
        pa.array(["a", "b", "a"]).dictionary_encode(),
    ],
    ids=range(3),
)
def test_repeated_id_of_any_type_does_not_fail_a_noisy_query(identifiers: Any) -> None:
    content = encode_parquet(id=identifiers, weight=pa.array(["70"] * 3, pa.string_view()), died=[["1"]] * 3)
    assert run_command(content, create_query(has_noise=True), "--id-column=id")[1:3] == [[0, 0, 2], [2, 0]]


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize(
    ("content", "flags"),
    [
        ('"height\n(cm)",weight,died\r\n1,5.7,0\r\n2,300,1\r\n', []),
        ("weight,died\n5.69999981,0.00\n300.04,1.00\n", []),
        ("weight;died\n5,7;0,0\n300;1,0\n", ["--decimal-mark=,"]),
        ('weight,died,note\n5.7,0,"' + "a b\n" * 40_000 + '"\n300,1,\n', []),
        ('weight,died,note\n5.7,0,"dizzy\ntired, weak, pale"\n300,1,"big" lesion\n\n', []),
        ('note,weight,died\n"two\nlines",5.7,0\n,300,1\n', []),
        ('weight\tdied\tnote\n5.7\t0\t"truncated\n300\t1\tnone\n', []),
        ('weight\tdied\tnote\n5.7\t0\t"two\nlines"\n300\t1\tnone\n', []),
        (
            encode_parquet(weight=np.array([5.7, 300], np.float32), died=[Decimal("0.00"), Decimal("1.00")]),
            ["--decimal-mark=,"],
        ),
        (encode_parquet(weight=[Decimal("5.700"), Decimal(300)], died=[b"0", b"1"]), ["--decimal-mark=,"]),
        (encode_parquet(weight=pa.DictionaryArray.from_arrays([1, 2], [">89", "5.7", "300"]), died=[False, True]), []),
    ],
    ids=range(11),
)
def test_table_gives_the_same_sums_however_it_was_saved(
    content: str | bytes, flags: list[str], has_noise: bool
) -> None:
    expected = [[0, 1, 1, 0], [1, 1, 0], [2, 0], 57, 1443**2 + 1500**2]
    assert run_command(content, create_query(has_noise), *flags) == expected


@pytest.mark.parametrize(
    ("text", "category"),
    [
        *(("0410", "410"), ("410", "0410"), ("250.10", "250.1"), ("1e1", "10")),
        *(("250", "250.00"), ("250.00", "250.0"), ("250.0", "250.00"), ("250\n70,250.0", "250.0")),
    ],
)
def test_code_does_not_match_a_category_with_its_numeric_value(text: str, category: str) -> None:
    query = create_query() | {"columns": [WEIGHT, DIED | {"categories": [category]}]}
    with pytest.raises(SystemExit, match="expected one of"):
        run_command(f"weight,died\n70,{text}\n", query)


def test_category_matches_the_integer_that_a_spreadsheet_saves_for_it() -> None:
    query = create_query() | {"columns": [WEIGHT, DIED | {"categories": ["0.5", "1.0"]}]}
    assert run_command("weight,died\n70,0.5\n70,1\n", query)[1] == [1, 1, 0]


@pytest.mark.parametrize("name", ["patient_id", "Subject ID", "MRN"])
def test_column_of_patient_ids_detects_repeats_without_the_option(name: str) -> None:
    content = f"weight,died,{name}\n70,0,7\n80,1,\n90,1,7\n80,1,\n"
    with pytest.raises(SystemExit, match=r"row 4 has the '.*' of an earlier row"):
        run_command(content, create_query())
    assert run_command(content, create_query(), "--id-column=")[2] == [4, 0]
    with pytest.raises(SystemExit, match="of an earlier row"):
        run_command(encode_parquet(weight=[70, 80], died=[0, 0], **{name: [7, 7]}), create_query())


@pytest.mark.parametrize("text", ["1.23456E+11", "unknown"])
def test_name_of_a_column_drops_no_patient_with_noise(text: str, caplog: pytest.LogCaptureFixture) -> None:
    content = f"weight,died,patient_id\n70,0,{text}\n80,1,{text}\n"
    assert run_command(content, create_query(has_noise=True))[2] == [2, 0]
    assert "--id-column" in caplog.text


@pytest.mark.parametrize("has_noise", [False, True])
@pytest.mark.parametrize("ids", [[["A"], ["B"]], [{"value": "A"}, {"value": "B"}]], ids=["list", "struct"])
def test_nested_column_is_no_patient_id(ids: list[Any], has_noise: bool) -> None:
    content = encode_parquet(weight=[70, 80], died=[0, 0], mrn=ids)
    assert run_command(content, create_query(has_noise))[2] == [2, 0]
    with pytest.raises(SystemExit, match="--id-column 'mrn' has a nested type"):
        run_command(content, create_query(has_noise), "--id-column=mrn")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal cells may be placeholders of different patients")
def test_repeated_patient_counts_once_with_noise_without_the_option() -> None:
    assert run_command("weight,died,patient_id\n70,0,7\n90,1,7\n", create_query(has_noise=True))[2] == [1, 0]


def test_malformed_quotes_that_may_join_rows_are_refused_before_the_trainer_connects(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    content = 'weight,died,note\n70,1,"big\n70,1,\n70,1,scar of 2"\n'
    connections = []
    monkeypatch.setattr(statistics, "run_trainer", lambda *arguments, **options: connections.append(arguments))
    with pytest.raises(SystemExit, match=r"line 5 has a quote .* line 2 may join .* --quoting none"):
        run_command(content + '70,1,5"\n', {}, "--directory=.")
    assert not connections
    for accepted, *flags in (
        (content + '70,1,"5"""\n',),
        ('weight,died,note\n70,1,5"\n70,1,"two\nlines"\n',),
        (content + '70,1,5"\n', "--quoting=none"),
    ):
        with pytest.raises(FileNotFoundError, match="output"):
            run_command(accepted, {}, "--directory=.", *flags)
    assert len(connections) == 3


@pytest.mark.parametrize("delimiter", ",;|")
@pytest.mark.parametrize("ending", ["", "\nend"])
def test_cell_with_a_pasted_table_is_one_patient(ending: str, delimiter: str) -> None:
    rows = [["weight", "died", "note"], ["70", "1", "diary" + f"\n70{delimiter}1{delimiter}x" * 9 + ending]]
    assert run_command(quote_cells(rows, delimiter), create_query(has_noise=True))[2] == [1, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one quoted cell has the same bytes")
def test_stray_quotes_between_commas_drop_no_patient_without_the_option() -> None:
    content = 'weight,died,note\n70,1,"big\n70,1,\n70,1,scar of 2"\n'
    assert run_command(content, create_query(has_noise=True))[2] == [3, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stray quotes in two rows have the same bytes")
def test_quoted_rows_between_tabs_are_one_patient_without_the_option() -> None:
    content = quote_cells([["weight", "died", "note"], ["70", "1", "diary" + "\n70\t1\tx" * 9]], "\t")
    assert run_command(content, create_query(has_noise=True))[2] == [1, 0]


def test_only_column_may_have_decimal_commas() -> None:
    query = create_query() | {"columns": [WEIGHT, WEIGHT]}
    assert run_command("weight\r\n70,5\r\n80,1\r\n", query, "--decimal-mark=,")[0] == [0, 1, 1, 0]


@pytest.mark.parametrize("number", [0.15, 0.35, 5.65, 74.95])
def test_float32_rounds_like_its_text(number: float) -> None:
    content = encode_parquet(weight=np.array([number], np.float32), died=[0])
    assert run_command(content, create_query()) == run_command(f"weight,died\n{number},0\n", create_query())


@pytest.mark.parametrize(
    ("row", "flags", "expected"),
    [
        ("Total,150,1", [], "row 4 is labelled as a total or summary in column 'id'"),
        (",150,1", ["--id-column=id"], "row 4 has no 'id'"),
        (" 1,90,1", ["--id-column=id"], "row 4 has no 'id' or that of an earlier row"),
    ],
)
def test_row_that_is_no_further_patient_is_not_counted(row: str, flags: list[str], expected: str) -> None:
    content = "id,weight,died\n1,70,0\n2,80,1\n"
    with pytest.raises(SystemExit, match=expected):
        run_command(content + row, create_query(), *flags)
    assert run_command(content + row, create_query(has_noise=True), *flags) == run_command(content, create_query())


def test_check_reports_what_a_noisy_query_would_replace(capsys: pytest.CaptureFixture[str]) -> None:
    definition = base64.b64encode(json.dumps(create_query(has_noise=True)).encode()).decode()
    Path("study").write_text(json.dumps({"terms": {"query": {"definition": definition}}}))
    with pytest.raises(SystemExit, match=r"(?s)the row is ignored.*row 3: the value is '301'"):
        run_command("weight,died\n70\n301,1\n", {}, "--check=study")
    with pytest.raises(FileNotFoundError, match="output"):
        run_command("weight,died\n70,1\n", {}, "--check=study")
    assert capsys.readouterr().out == "rows: all 1 rows fit the query\n"


def test_duration_is_not_read_as_a_number_of_its_unit() -> None:
    content = encode_parquet(weight=pa.array([70, 86_400], pa.duration("s")), died=["0", "0"])
    with pytest.raises(SystemExit, match="duration"):
        run_command(content, create_query())
    as_text = "weight,died\n70 s,0\n1 day,0\n"
    assert run_command(content, create_query(has_noise=True)) == run_command(as_text, create_query(has_noise=True))
