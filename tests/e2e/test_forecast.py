"""What `plan` says of a site's wait and rate."""


def write_band(path, columns, rows):
    units = [f"{1 + column * rows + row},relay,{250 * column},{220 * row}"
             for column in range(columns) for row in range(rows)]
    path.write_text("\n".join(["id,role,x_m,y_m", *units, "9000,console,0,10", ""]))


def test_a_longer_site_waits_longer_and_carries_less(cli, tmp_path):
    write_band(tmp_path / "square.csv", 25, 24)
    write_band(tmp_path / "line.csv", 200, 4)
    square, line = (cli("plan", name, "--json")["forecast"] for name in ("square.csv", "line.csv"))
    assert square["busy_wait_s"] < square["light_wait_s"] <= 6
    assert 9 <= line["busy_wait_s"] < line["light_wait_s"] <= 16
    assert (square["commands_per_s"], line["commands_per_s"]) == (25, 20)
    words = cli("plan", "line.csv").stdout
    assert f"about {line['light_wait_s']} s" in words and "TOO" not in words


def test_a_site_that_is_too_wide_or_too_thin_is_warned_of(cli, tmp_path):
    write_band(tmp_path / "wide.csv", 400, 4)
    write_band(tmp_path / "thin.csv", 60, 1)
    for name, warning in (("wide", "TOO WIDE"), ("thin", "TOO THIN")):
        forecast = cli("plan", f"{name}.csv", "--json")["forecast"]
        assert (forecast["too_wide"], forecast["too_thin"]) == (name == "wide", name == "thin")
        assert warning in cli("plan", f"{name}.csv").stdout
