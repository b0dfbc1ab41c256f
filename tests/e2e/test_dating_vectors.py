"""Python and the page date alike. tests/daemon/dating_vectors_test.cpp has the clients in C++."""

import json

import pytest
from test_console_page import open_page
from test_python_client import client  # noqa: F401


@pytest.fixture
def vectors(repository):
    return json.loads((repository / "tests/support/dating_vectors.json").read_text())


def check_span(given, vector):
    start, end = (int(reading.removeprefix("boot.")) for reading in given.split(".."))
    assert 0 <= vector["start"] - start <= 2 and 0 <= end - vector["end"] <= 2, (given, vector)


def test_python(client, vectors):  # noqa: F811
    for each in vectors["tokens"]:
        assert client._token(each["digits"], f"{each['urgent']:d} {each['payload']}".encode()) == each["key"]
    for each in vectors["spans"]:
        trip = (each[name] for name in ("reading", "asked", "answered", "given", "given"))
        check_span(client._readings_around("boot", *trip), each)


def test_the_page(lone_console, browser, vectors):
    open_page(browser, lone_console)
    keys, spans = browser.execute_script("""const { tokens, spans } = arguments[0];
        const at = (ms) => ({ day: ms, own: ms, page: performance.timeOrigin });
        return Promise.all([import("./rows.js"), import("./page.js")]).then(([{ tokenOf }, { readingsAt }]) => [
          tokens.map(({ digits, urgent, payload }) => tokenOf(digits, urgent, payload)),
          spans.map(({ reading, asked, answered, given }) =>
            readingsAt(at(given), { boot: "boot", ms: reading, asked: at(asked), answered: at(answered) })),
        ])""", vectors)
    assert keys == [each["key"] for each in vectors["tokens"]]
    for given, each in zip(spans, vectors["spans"], strict=True):
        check_span(given, each)
