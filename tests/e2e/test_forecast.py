"""What `plan` says of a site's wait and rate."""

import json
import math
import random
import subprocess


def write_band(path, columns, rows):
    units = [f"{1 + column * rows + row},relay,{250 * column},{220 * row}"
             for column in range(columns) for row in range(rows)]
    path.write_text("\n".join(["id,role,x_m,y_m", *units, "9000,console,0,10", ""]))


def write_camps(path, size, draw, radius_m=350, apart_m=1600, relays_m=(340, 800, 1260)):
    """Two crowds, and the relays that join them by one path. Returns the consoles."""
    spots = [(east, draw.uniform(0, math.tau), radius_m * math.sqrt(draw.random()))
             for east in (0, apart_m) for _ in range(size)]
    places = [(east + reach * math.cos(angle), reach * math.sin(angle)) for east, angle, reach in spots]
    consoles = draw.sample(range(1, len(places) + 1), 8)
    path.write_text("id,role,x_m,y_m\n" + "".join(
        f"{unit},{'console' if unit in consoles else 'relay'},{x:.0f},{y:.0f}\n"
        for unit, (x, y) in enumerate([*places, *((east, 0) for east in relays_m)], 1)))
    return consoles


def play(emberline, folder, consoles, rate, load_s, seed=2):
    """The site of nodes.csv, on another seed and for longer than a forecast takes. Gives its report."""
    draw = random.Random(rate)
    (folder / "commands.csv").write_text("t_s,console,bytes\n" + "".join(
        f"{count / rate},{draw.choice(consoles)},200\n" for count in range(load_s * rate)))
    (folder / "scenario.toml").write_text(
        f'seed = {seed}\nduration_s = {load_s + 15}\nradio = {{range_m = 520, loss = 0.3}}\n'
        'field = {nodes = "nodes.csv"}\n')
    return json.loads(subprocess.run([emberline, "sim", "scenario.toml", "--json"], cwd=folder,
                                     capture_output=True).stdout)


def wait_in(report):
    waited_s = report["everywhere_s"]["p99"]
    return waited_s if isinstance(waited_s, float) else math.inf


def fits(forecast_s, *reports):
    waits = [wait_in(report) for report in reports]
    return max(waits) < math.inf and min(waits) / 2 <= forecast_s <= math.ceil(2 * max(waits))


def test_a_longer_site_waits_longer_and_carries_less(cli, emberline, tmp_path):
    forecasts = []
    for columns, rows in (30, 2), (6, 6):
        write_band(tmp_path / "nodes.csv", columns, rows)
        forecasts.append(forecast := cli("plan", "nodes.csv", "--json")["forecast"])
        # On the line, luck puts this wait anywhere from 3 to 13 s.
        light = [play(emberline, tmp_path, [9000], 1, 60, seed) for seed in range(2, 10)]
        assert fits(forecast["light_wait_s"], *light)
        carried = play(emberline, tmp_path, [9000], 40, 45)["goodput"]
        assert 0.6 * carried <= forecast["commands_per_s"] <= 1.2 * carried  # it should err low
    line, square = forecasts
    assert square["busy_wait_s"] < line["busy_wait_s"]
    assert square["commands_per_s"] > line["commands_per_s"]
    words = cli("plan", "nodes.csv").stdout
    assert f"about {square['busy_wait_s']} s" in words and "TOO" not in words


def test_small_camps_that_one_relay_joins_wait_as_long_as_is_forecast(cli, emberline, tmp_path):
    consoles = write_camps(tmp_path / "nodes.csv", 10, random.Random(10))
    forecast = cli("plan", "nodes.csv", "--json")["forecast"]
    assert forecast["overloaded"] is False
    assert fits(forecast["busy_wait_s"], play(emberline, tmp_path, consoles, 10, 30))


def test_large_ones_are_called_overloaded_and_queue_up_at_the_load_from_which_they_would_not_be(
        cli, emberline, tmp_path):
    # The one relay hears all of both camps, so no slot is idle there.
    consoles = write_camps(tmp_path / "nodes.csv", 30, random.Random(30), radius_m=100, apart_m=800, relays_m=(400,))
    forecast = cli("plan", "nodes.csv", "--json")["forecast"]
    assert (forecast["overloaded"], forecast["busy_wait_s"]) == (True, None)
    assert wait_in(play(emberline, tmp_path, consoles, 12, 60)) > 10


def test_a_site_that_is_too_wide_or_too_thin_is_warned_of(cli, tmp_path):
    write_band(tmp_path / "wide.csv", 400, 4)
    write_band(tmp_path / "thin.csv", 60, 1)
    for name, warning in (("wide", "TOO WIDE"), ("thin", "TOO THIN")):
        forecast = cli("plan", f"{name}.csv", "--json")["forecast"]
        assert (forecast["too_wide"], forecast["too_thin"]) == (name == "wide", name == "thin")
        assert warning in cli("plan", f"{name}.csv", "--no-forecast").stdout


def test_a_site_that_is_not_simulated_gets_no_figures(cli, tmp_path):
    write_band(tmp_path / "large.csv", 60, 60)
    write_band(tmp_path / "small.csv", 3, 3)
    for code, *arguments in ((0, "large.csv"), (0, "small.csv", "--no-forecast"), (1, "small.csv", "--range-m", 9)):
        forecast = cli("plan", *arguments, "--json", code=code)["forecast"]
        assert {forecast[name] for name in ("light_wait_s", "busy_wait_s", "commands_per_s", "overloaded")} == {None}
        assert "No forecast" in cli("plan", *arguments, code=code).stdout
