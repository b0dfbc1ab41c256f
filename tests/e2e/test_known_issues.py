"""Each row of docs/operators/known-issues.md has an id, which the tests that show it carry in a comment."""

import re

import pytest


@pytest.fixture
def rows(repository):
    """Each row's id, and whether it claims a test."""
    page = (repository / "docs/operators/known-issues.md").read_text()
    cells = [cell for cell in re.findall(r"^\| (.*?) \|", page, re.M) if cell not in ("id", "---")]
    matches = [re.fullmatch(r"`([a-z-]+)`(, no test)?", cell) for cell in cells]
    assert matches and all(matches), cells
    return [(match[1], not match[2]) for match in matches]


@pytest.fixture
def carried(repository):
    sources = [path for path in (repository / "tests").rglob("*") if path.suffix in (".cpp", ".py", ".toml")]
    return {name for path in sources for name in re.findall(r"known issue: ([a-z][a-z-]*)$", path.read_text(), re.M)}


def test_no_id_is_used_twice(rows):
    assert len(dict(rows)) == len(rows)


def test_every_id_that_a_test_carries_has_a_row(rows, carried):
    assert carried - dict(rows).keys() == set()


def test_every_row_has_a_test_or_says_that_it_has_none(rows, carried):
    assert [name for name, claims_test in rows if claims_test != (name in carried)] == []
