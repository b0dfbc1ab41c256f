"""A real run's record, read the way an outsider would."""

import csv
import json
import math

import pytest
from pages import is_wider_than_phone, text_of, use_phone
from selenium.webdriver.common.by import By
from small_cluster import write_scenario


def rows_of(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


@pytest.fixture
def record(cli, repository, tmp_path):
    cli("sim", repository / "scenarios/small", "--out", "run", "--frames")
    return tmp_path / "run"


def drop_first_delivery(record):
    lines = (record / "deliveries.csv").read_text().splitlines(keepends=True)
    (record / "deliveries.csv").write_text("".join(lines[:1] + lines[2:]))


def test_the_figures_follow_from_the_plain_columns(cli, record):
    submitted = {row["command"]: float(row["submitted_s"]) for row in rows_of(record / "commands.csv")}
    deliveries = rows_of(record / "deliveries.csv")
    everywhere = {command: max(float(row["t_s"]) for row in deliveries if row["command"] == command)
                  for command in submitted}
    times = sorted(everywhere[command] - submitted[command] for command in submitted)
    frames = [int(row["bytes"]) for row in rows_of(record / "frames.csv")
              if 0 <= float(row["t_s"]) <= max(everywhere.values())]

    report = cli("check", record, "--json")
    assert report == json.loads((record / "report.json").read_text())
    assert len(deliveries) == 30 * len(submitted)
    assert report["everywhere_s"]["p99"] == pytest.approx(times[math.ceil(0.99 * len(times)) - 1])
    assert report["cost"] == pytest.approx(len(frames) / len(deliveries))
    assert report["air_cost"] == pytest.approx(sum((size + 10) / 265 for size in frames) / len(deliveries))


def test_check_tells_a_broken_promise_from_a_bad_folder(cli, record):
    drop_first_delivery(record)
    assert "skipped to index 2" in cli("check", record, code=1).stdout
    assert "not a run's record" in cli("check", record.parent, code=2).stderr


def test_the_page_stands_alone_and_shows_verdicts_and_plots(cli, record, browser):
    drop_first_delivery(record)
    cli("report", record, "--out", "page.html")
    browser.get((record.parent / "page.html").as_uri())

    verdicts = [badge.text for badge in browser.find_elements(By.CSS_SELECTOR, "#promises .badge")]
    assert verdicts[:3] == ["held", "broken", "broken"]
    plots = browser.find_elements(By.TAG_NAME, "svg")
    assert len(plots) == 4
    for plot in plots:
        assert max(mark.size["width"] for mark in plot.find_elements(By.CSS_SELECTOR, ".dots, .line, polygon")) > 100
    assert browser.execute_script("return performance.getEntriesByType('resource').length") == 0


def test_the_page_names_its_scenario_and_the_cause_of_a_failure_that_broke_no_promise(cli, tmp_path, browser):
    voters_lost = {"at_s": 5, "kind": "crash", "nodes": [3, 4, 5, 6, 9, 10, 11, 12]}
    cli("sim", write_scenario(tmp_path / "<i>cliff", [voters_lost]), "--out", "run", code=1)
    cli("report", "run")
    counts = json.loads((tmp_path / "run/report.json").read_text())["commands"]
    use_phone(browser)
    browser.get((tmp_path / "run/report.html").as_uri())

    assert "<i>cliff" in text_of(browser, "h1") and "crash (1)" in text_of(browser, "#scenario")
    assert "broken" not in text_of(browser, "#promises")
    assert f"{counts['late']} of 40 commands never reached" in text_of(browser, "#causes")
    assert "Transmissions for each node" in text_of(browser, "#figures") and not is_wider_than_phone(browser)
    stamped, accepted = browser.execute_script(
        "return [...document.querySelectorAll('svg')[1].querySelectorAll('.line')]"
        ".map(line => line.getBBox().height)")[:2]
    assert counts["accepted"] < 15 and accepted < stamped / 2
