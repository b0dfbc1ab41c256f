"""The folders of the core depend on each other only as docs/maintainers/architecture.md says."""

import re
from pathlib import PurePosixPath

PAGE = "docs/maintainers/architecture.md"


def folder_of(path):
    """A `migrate` folder is a part of the folder whose old formats it reads."""
    folder = PurePosixPath(path).parent
    return str(folder.parent if folder.name == "migrate" else folder)


def test_no_folder_includes_one_that_the_page_lists_after_it(repository):
    table = (repository / PAGE).read_text().split("| folder of `core` | job |\n")[1].split("\n\n")[0]
    order = [folder for row in table.splitlines() for folder in re.findall(r"`(.*?)`", row.split("|")[1])] + ["."]
    core = repository / "src/core"
    files = [path.relative_to(core) for path in core.rglob("*") if path.suffix in (".h", ".cpp")]
    assert sorted(order) == sorted({folder_of(file) for file in files})
    includes = [(str(file), header) for file in files
                for header in re.findall(r'#include "core/(.*)"', (core / file).read_text())]
    assert includes
    assert [pair for pair in includes if order.index(folder_of(pair[0])) < order.index(folder_of(pair[1]))] == []


def test_each_step_of_a_command_is_in_the_file_that_the_page_names(repository):
    page = (repository / PAGE).read_text()
    steps = re.findall(r"`([\w:]+)` \(`([\w/.]+)`\)", page)
    assert steps and [step for step in steps if step[0] not in (repository / "src" / step[1]).read_text()] == []
