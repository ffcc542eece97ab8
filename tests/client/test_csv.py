"""A CSV file gives the same batch however it was saved, or a refusal that names the cause."""

import gzip
from datetime import datetime

import pyarrow as pa
import pytest

import stratus
from client.test_table_labels import rows as placed
from stratus.client import batches, csv_files

GRID = stratus.Grid.geographic([44, 45, 46], [4, 5, 6])
FIELDS = {"z": "f4", "y": "f4", "x": "f4", "time": "f8", "t": "f4", "n": "i8"}
HEADER = "station,time,latitude,longitude,t,n\n"
FIRST = "00123,2026-05-01T12:00,45.5,5.25,12.25,9007199254740993\n"
SECOND = "Étel,2026-05-13T06:00,44,4.5,-0.75,-3\n"
CLEAN = HEADER + FIRST + SECOND
ROWS = {
    "y": [1.5, 0],
    "x": [1.25, 0.5],
    "time": [datetime(2026, 5, 1, 12), datetime(2026, 5, 13, 6)],
    "t": [12.25, -0.75],
    "n": [2**53 + 1, -3],
}


def with_times(first, second):
    return CLEAN.replace("2026-05-01T12:00", first).replace("2026-05-13T06:00", second)


@pytest.fixture
def read(tmp_path):
    def read(content, name="a.csv", fields=FIELDS, **options):
        (path := tmp_path / name).write_bytes(
            content.encode() if isinstance(content, str) else content
        )
        body = batches.encode(stratus.Csv(path, **options) if options else path, fields, GRID)
        return pa.ipc.open_stream(b"".join(body)).read_all().to_pydict()

    return read


@pytest.mark.parametrize(
    "content",
    [
        CLEAN,
        *(CLEAN.replace(",", separator) for separator in (";", "\t", "|", " , ")),
        *(CLEAN.replace("\n", end) for end in ("\r\n", "\r", ",\n", "\n\n  \n,,,,,\n,,\n")),
        "\ufeff" + CLEAN.strip(),
        "# " + CLEAN,
        HEADER.upper() + FIRST + SECOND,
        CLEAN.replace("latitude,longitude", "Lat,Lon").replace("station", "X"),
        'Values of t, by "station\n\nlatitude,longitude\n45,5\n\n' + CLEAN,
        ("Stations\n\n" + CLEAN).replace("\n", "\r\n"),
        "".join(f'"{line.replace(",", chr(34) + "," + chr(34))}"\n' for line in CLEAN.splitlines()),
        CLEAN.replace("Étel", '"Lyon,\n""Bron"""'),
        CLEAN.replace("station", '"station\r\n(WMO)"'),
        CLEAN.replace(",", ", ").replace("\n", ', "a, b"\n'),
        HEADER + "# checked\n" + FIRST + "# so, too\n" + SECOND,
        CLEAN.replace(",-", ",\N{MINUS SIGN}"),
        CLEAN.replace("-3\n", "-3.0\n").replace("12.25", "+1.225E1"),
        with_times("2026-05-01 14:00:00+02:00", "2026-05-13T06:00:00.000Z"),
    ],
)
def test_ordinary_variants_give_the_same_rows(read, content):
    assert read(content) == ROWS


@pytest.mark.parametrize("name", ["A.CSV", "a.tsv", "a.txt", "a.csv.gz", "A.CSV.GZ"])
def test_a_file_is_known_by_its_ending(read, name):
    assert (
        read(gzip.compress(CLEAN.encode()) if name.lower().endswith("gz") else CLEAN, name) == ROWS
    )


@pytest.mark.parametrize(
    ("content", "complaint", "options"),
    [
        (CLEAN.replace(",", ";").replace(".", ","), "line 2: '45,5'.* decimal", {"decimal": ","}),
        (CLEAN.replace(",", " "), "no header.* separator", {"separator": " "}),
        (CLEAN.replace(",", "   ").replace("\n", " \n "), "no header", {"separator": " "}),
        (CLEAN + "#" + FIRST, "line 4: .* a comment or a total", {"notes": "skip"}),
        (CLEAN + FIRST.replace("00123", "Total"), "line 4: .* or a total", {"notes": "skip"}),
        (
            CLEAN.replace(",t,", ",TMP,").replace("station", "T"),
            "line 3: 'Étel' in column `t`",
            {"columns": {"t": "tmp"}},
        ),
        (CLEAN.encode("cp1252"), "not utf-8 text", {"encoding": "cp1252"}),
        (CLEAN.encode("utf-16"), "not utf-8 text", {"encoding": "utf-16"}),
        (
            CLEAN.replace(",t,", ",Temp (C),"),
            r"no column `t`.*Temp",
            {"columns": {"t": "Temp (C)"}},
        ),
        (HEADER + "-,UTC,deg,deg,K,1\n" + FIRST + SECOND, "row of units", {"skip_after_header": 1}),
        (
            with_times("01/05/2026 12:00", "13/05/2026 06:00"),
            "line 2: '01/05/2026 12:00' in column `time` is not a date",
            {"times": {"time": "%d/%m/%Y %H:%M"}},
        ),
        (with_times("2026050112", "2026051306"), "not a date", {"times": {"time": "%Y%m%d%H"}}),
    ],
)
def test_what_cannot_be_known_is_refused_until_it_is_stated(read, content, complaint, options):
    with pytest.raises(stratus.InvalidError, match=complaint):
        read(content)
    assert read(content, **options) == ROWS


def test_a_spreadsheets_days_become_seconds_since_1970(read):
    content, times = with_times("46143.5", "46155.3333333333"), {"time": "days since 1899-12-30"}
    rows = read(content, fields=FIELDS | {"time": "i8"}, times=times)
    assert rows["time"] == [1_777_636_800, 1_778_659_200]
    assert read(with_times("1.5", "60"), times={"time": "seconds"})["time"] == [1.5, 60]


@pytest.mark.parametrize(
    ("content", "complaint"),
    [
        ("", "is empty"),
        (FIRST + SECOND, "has no header"),
        ("Title\n" + CLEAN + "\n" + FIRST.replace("12.25", "M"), "line 6: 'M' in column `t`"),
        (CLEAN.replace("-3\n", "3.5\n"), "line 3: '3.5' in column `n` is not a plain whole"),
        (CLEAN.replace("12.25", '"1,012.25"'), "line 2: .* between thousands"),
        (CLEAN.replace("05-13", "02-30"), "line 3: .* is not a valid date"),
        (CLEAN.replace("06:00", "06:00+02"), "line 3: .* in the form of the column's first"),
        (CLEAN + "00124,2026-05-01T12:00,45", "line 4: .* 6 columns, but this row into 3"),
        (CLEAN.replace("\n", ",a\n").replace("993,a", '993,"a'), "line 2: a quote is not closed"),
        (CLEAN.replace("00123", '"').replace("Étel", '"'), "line 2: .*ditto marks"),
        (CLEAN.replace("-0.75", "-999.0"), "line 3: -999 in column `t` is far from"),
        (CLEAN.replace("-0.75", "-999").replace("12.25", "-999.9"), "is far from"),
        (CLEAN.replace(",n\n", ",m\n") + CLEAN, "a table at line 1, and another header at line 4"),
        (CLEAN.replace(",n\n", ",m\n").replace("12.25", "") + CLEAN, "a table at line 1"),
        (CLEAN.replace(",n\n", ",t\n"), "two columns named `t`"),
    ],
)
def test_a_refusal_names_the_line_and_the_cause(read, content, complaint):
    with pytest.raises(stratus.InvalidError, match=complaint):
        read(content)


def test_a_point_is_no_decimal_mark_beside_a_decimal_comma(read):
    with pytest.raises(stratus.InvalidError, match=r"line 3: '1\.200'"):
        read(CLEAN.replace(",", ";").replace(".", ",").replace("-0,75", "1.200"), decimal=",")


@pytest.mark.parametrize("option", [{"columns": {"t": "tmp"}}, {"times": {"tmp": "seconds"}}])
def test_an_option_that_matches_no_column_is_refused(read, option):
    with pytest.raises(stratus.InvalidError, match="'tmp'"):
        read(CLEAN, **option)


def test_a_code_is_read_as_its_columns_cells_are(read):
    content = CLEAN.replace("-0.75", "-999.90").replace(",", ";").replace(".", ",")
    assert read(content, decimal=",", missing=["-999,9"])["t"] == [12.25, None]
    assert read(content, decimal=",", missing=[])["t"] == [12.25, -999.9]
    assert read(content.replace("12,25", "-950"), decimal=",")["t"] == [-950, -999.9]


@pytest.mark.parametrize("form", ["minutes", "days since 1899-12-30", "%Y%m%d%H"])
def test_a_code_among_times_is_missing_in_any_spelling(read, form):
    content, times = with_times("2026050112" if "%" in form else "5", "-999.0"), {"time": form}
    assert read(content, times=times, missing=[-999])["time"][1] is None
    with pytest.raises(stratus.InvalidError, match=r"line 3: '?-999"):
        read(content, times=times)


def test_a_code_is_known_in_fortrans_spellings_and_in_32_bits(read):
    content = CLEAN.replace("-3\n", "1.0E+36\n").replace("-0.75", "-999.900024")
    rows = read(content.replace("12.25", "-.990"), missing=["1E36", -999.9, "-.99"])
    assert (rows["t"], rows["n"][1]) == ([None, None], None)


def test_empty_lines_are_not_among_the_rows_that_are_skipped(read):
    content = (HEADER + "-,UTC,deg,deg,K,1\n" + FIRST + SECOND).replace("\n", "\r\r\n")
    assert read(content, skip_after_header=1) == ROWS
    with pytest.raises(stratus.InvalidError, match="line 5: this row has numbers"):
        read(content, skip_after_header=2)


def test_a_longitude_is_no_code(read):
    assert read(CLEAN.replace("5.25", "-99.9"))["t"] == ROWS["t"]


def test_letter_case_tells_two_fields_apart(read):
    fields = dict.fromkeys(["z", "y", "x", "t", "T"], "f4")
    assert read("T,t,Y,X\n1,2,0,1\n", fields=fields) == {"y": [0], "x": [1], "t": [2], "T": [1]}


def test_missing_values_and_lines_are_right_across_blocks(read, monkeypatch):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 256)
    codes = ["", "NA", "M"] * 10 + ["-999.0"]
    content = HEADER + "".join(FIRST.replace("12.25", code) for code in codes) + SECOND
    assert read(content, missing=["M", -999])["t"] == [None] * 31 + [-0.75]
    with pytest.raises(stratus.InvalidError, match="line 34: 'T'"):
        read(content + FIRST.replace("12.25", "T"), missing=["M"])


def test_a_header_alone_is_a_batch_with_no_rows(read):
    assert read(HEADER.strip()) == {name: [] for name in ROWS}


def test_station_ids_stay_text(tmp_path):
    (path := tmp_path / "a.csv").write_text(HEADER + FIRST)
    cells, labels = batches.positions(path, GRID)
    assert (cells.tolist(), labels["station"].to_pylist()) == ([[1.5, 1.25]], ["00123"])


def test_rows_above_the_header_are_not_taken_for_a_title(read):
    with pytest.raises(stratus.InvalidError, match="line 1: this looks like a row of data"):
        read(FIRST + HEADER + SECOND)
    with pytest.raises(stratus.InvalidError, match="line 1: this looks like a row of data"):
        read("Brest,NA,44,5,NA,NA,\n" + CLEAN)
    assert read("# " + FIRST + CLEAN) == ROWS


@pytest.mark.parametrize("code", ["9999.9", "999.9", "99.99", "99999", "-32768"])
def test_a_usual_code_is_refused_until_it_is_stated_or_denied(read, code):
    content = CLEAN.replace("-0.75", code) + FIRST.replace("12.25", "M")
    with pytest.raises(stratus.InvalidError, match=f"line 3: {code} in column `t`.*'M', '{code}'"):
        read(content, missing=["M"])
    assert read(content, missing=["M", code])["t"] == [12.25, None, None]
    assert read(content, missing=["M", "NA"])["t"] == [12.25, float(code), None]


def test_a_pressure_is_no_code(read):
    assert read(HEADER + FIRST.replace("12.25", "999.9"))["t"] == [999.9]
    assert read(CLEAN.replace("12.25", "999.9").replace("-0.75", "1013"))["t"] == [999.9, 1013]


@pytest.mark.parametrize(
    ("content", "options"),
    [
        ("y,x,height,t\n,,{},K\n", {"skip_after_header": 1}),
        ("y,x,height,t\nRow,Column,Height,Air\n,,({} MSL),K\n", {"skip_after_header": 2}),
        ("y,x,height,t\n#cells,cells,{},K\n", {"notes": "skip"}),
        ("cells,cells,{},K\ny,x,height,t\n", {}),
        ("y,x,alt [{}],t\n", {"columns": {"height": "alt [{}]"}}),
        ("y,x,alt_{},t\n", {"columns": {"height": "alt_{}"}}),
    ],
)
@pytest.mark.parametrize(("units", "height"), [("ft", 3000), ("km", 0.9144), ("m", 914.4)])
def test_the_units_of_a_height_are_obeyed(content, options, units, height, tmp_path):
    (path := tmp_path / "a.csv").write_text(content.format(units) + f"1,1,{height},280\n")
    columns = {name: it.format(units) for name, it in options.get("columns", {}).items()}
    table = stratus.Csv(path, **options | {"columns": columns})
    assert placed(table, units="K")["z"] == [pytest.approx(0.9144)]


@pytest.mark.parametrize(
    ("top", "complaint"),
    [
        ("y,x,height,t\n,,m,degC\n", "`t` is in degC"),
        ("y,x,height,t\n,,FL,K\n", "`height` is in FL"),
        ("y,x,height,t\n-,-,-,-\n# height in ft\n", "`height` is in ft"),
        ("y,x,height,t\n,,m AGL,K\n", "not above sea level"),
        ("# t in Fahrenheit\ny,x,height,t\n-,-,-,-\n", "`t` is in Fahrenheit"),
        ("# Heights are in feet\ny,x,height,t\n-,-,-,-\n", "`height` is in feet"),
    ],
)
def test_other_units_that_a_file_states_have_it_refused(top, complaint, tmp_path):
    (path := tmp_path / "a.csv").write_text(top + "1,1,10,7\n")
    with pytest.raises(stratus.InvalidError, match=complaint):
        placed(stratus.Csv(path, skip_after_header=1), units="K")


@pytest.mark.parametrize(
    "title",
    [
        *("# Time zone: America/Chicago", "All times CDT", "# tz=-5", "Logger (GMT-05:00)"),
        *("Times in HKT", "Japan Standard Time"),
    ],
)
def test_a_file_that_names_a_time_zone_needs_it_stated(read, title):
    content = f"{title}\n" + with_times("2026-05-01T07:00", "2026-05-13T01:00")
    with pytest.raises(stratus.InvalidError, match=r"have no time zone.*--csv-timezone"):
        read(content)
    for zone in "America/Chicago", "-05:00":
        assert read(content, timezone=zone) == ROWS
    assert read(content, timezone="-05:00", times={"time": "%Y-%m-%dT%H:%M"}) == ROWS
    assert read(f"{title}\n" + with_times("2026-05-01T12:00Z", "2026-05-13T06:00Z")) == ROWS
    with pytest.raises(stratus.InvalidError, match=r"line 4: .* as the clocks of America/Chicago"):
        read(content.replace("05-13", "11-01"), timezone="America/Chicago")


@pytest.mark.parametrize(
    "title", ["# Time zone: UTC", "timezone,utc_offset\nGMT,0", "Exported at 09:00 CDT", "t at 2 m"]
)
def test_a_title_that_contradicts_nothing_is_skipped(read, title):
    assert read(f"{title}\n{CLEAN}") == ROWS


@pytest.mark.parametrize("header", ["time_cst", "time (HKT)", "Time ET", "t+08:00", "time_utc+8"])
def test_a_header_that_names_a_time_zone_needs_it_stated(read, header):
    content = with_times("2026-05-01T07:00", "2026-05-13T01:00").replace("time", header, 1)
    with pytest.raises(stratus.InvalidError, match="have no time zone"):
        read(content, columns={"time": header})
    assert read(content, columns={"time": header}, timezone="-05:00") == ROWS


def test_a_level_is_in_the_units_that_the_title_gives_it(tmp_path):
    grid = stratus.Grid((2, 2, 2), levels=[100_000, 50_000], vertical={"units": "Pa"})
    (path := tmp_path / "a.csv").write_text("# Levels in hPa\ny,x,level,t\n1,1,500,7\n")
    assert placed(path, grid)["z"] == [1]


def test_the_usual_spellings_of_degrees_are_taken(read):
    content = HEADER + "-,UTC,dd,(°E),Avg,count\n" + FIRST + SECOND
    assert read(content, skip_after_header=1) == ROWS


@pytest.mark.parametrize(
    ("title", "header", "units"),
    [
        ("# latitude(deg) longitude(deg) height(m) t(degC)", "t", "degC"),
        ("# t = temperature at two meters", "t", "degC"),
        ("# t height (m)", "t", "degC"),
        ("", "t (C)", "degC"),
        ("", "t (F)", "degF"),
        ("", "t (min)", "degC"),
        ("", "t (2-m)", "degC"),
        ("", "t (hpa)", "hPa"),
        ("", "t (KT)", "knot"),
        ("", "t (ms-1)", "m/s"),
    ],
)
def test_words_are_not_taken_for_units_that_a_column_lacks(title, header, units, tmp_path):
    (path := tmp_path / "a.csv").write_text(
        f"{title}\nlatitude,longitude,height,{header}\n31,1,0,7"
    )
    assert placed(stratus.Csv(path, columns={"t": header}), units=units)["t"] == [7]


def test_a_column_that_a_title_names_in_passing_does_not_take_the_units(tmp_path):
    (path := tmp_path / "a.csv").write_text("# height of site in FT\nsite,y,x,height,t\nA,1,1,9,7")
    with pytest.raises(stratus.InvalidError, match="`height` is in ft"):
        placed(path)


@pytest.mark.parametrize(
    ("header", "height"),
    [
        ("alt (ft MSL)", 3000),
        ("alt_ft_msl", 3000),
        ("Altitude [feet AMSL]", 3000),
        ("ALT_FT", 3000),
        ("alt (100 ft MSL)", 30),
    ],
)
def test_feet_count_wherever_a_heights_header_has_them(header, height, tmp_path):
    (path := tmp_path / "a.csv").write_text(f"y,x,{header},t\n1,1,{height},280\n")
    assert placed(stratus.Csv(path, columns={"height": header}))["z"] == [pytest.approx(0.9144)]


def test_degrees_west_are_not_taken_for_degrees_east(tmp_path):
    (path := tmp_path / "a.csv").write_text("latitude,longitude,height,t\n°N,°W,m,K\n31,1,0,7")
    with pytest.raises(stratus.InvalidError, match="`longitude` is in °W"):
        placed(stratus.Csv(path, skip_after_header=1))
