"""Pages, comments and messages point at the manual, so a page or heading that moves must take them along."""

import re

FOLDERS = ("docs", "examples", "journal", "packaging", "src", "tests")


def files_of(repository, *suffixes):
    paths = [*repository.iterdir(), *(path for folder in FOLDERS for path in (repository / folder).rglob("*"))]
    return [path for path in paths if path.suffix in suffixes]


def anchors_of(page):
    prose = re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)
    headings = re.findall(r"^#+ (.*)", prose, re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors_of(target))


def test_every_link_and_anchor_resolves(repository):
    links = [(page, link) for page in files_of(repository, ".md")
             for link in re.findall(r"]\(([^)\s:]+)\)", page.read_text())]
    assert links and [(page, link) for page, link in links if not resolves(page, link)] == []


def test_every_page_that_the_code_names_exists(repository):
    named = {(path, name) for path in files_of(repository, ".h", ".cpp", ".py", ".md", ".yml", ".in")
             for name in re.findall(r"\bdocs/[\w/-]+\.md", path.read_text())}
    assert named and [(path, name) for path, name in named if not (repository / name).exists()] == []


def test_the_readme_lists_every_page(repository):
    listed = set(re.findall(r"]\((docs/[^)#]+\.md)", (repository / "README.md").read_text()))
    assert listed == {str(page.relative_to(repository)) for page in (repository / "docs").rglob("*.md")}
