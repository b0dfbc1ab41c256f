"""docs/maintainers/limits.md names the test of each cap, so renaming or deleting one must not leave a cap without."""

import re


def test_every_test_that_the_page_names_exists(repository):
    sources = "".join(path.read_text() for path in (repository / "tests").rglob("*_test.cpp"))
    heading = r"^(?:TEST\w*|SEEDED_STORY|RC_GTEST_\w+)\(\s*(\w+),\s*(\w+)"
    known = {".".join(parts) for parts in re.findall(heading, sources, re.M)}
    named = set(re.findall(r"`([A-Z]\w+\.[A-Z]\w+)`", (repository / "docs/maintainers/limits.md").read_text()))
    assert named
    assert named - known == set()
