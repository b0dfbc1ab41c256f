"""Two soaks that have shown bugs. Their timing is real, so only rules that need no speed are judged."""

import re
import subprocess
import sys

import pytest

RULES = {"one_order", "stamp_order", "delivered_once", "applies_is_proven", "expired_unless_live",
         "before_unless_after", "waiting_command_passes_for_new", "old_entry_passes_for_new",
         "new_entry_passes_for_old", "unknown_without_cause", "loser_is_told"}


@pytest.mark.parametrize("seed", [910010, 940002])
def test_the_log_and_its_dating_are_true(emberline, repository, tmp_path, seed):
    command = [sys.executable, "-m", "tests.soak", emberline, "--seed", str(seed), "--keep", tmp_path / "record"]
    result = subprocess.run(command, cwd=repository, capture_output=True, text=True)
    output = result.stdout + result.stderr
    assert re.search("^(HELD|BROKEN|UNSETTLED):", output, re.MULTILINE), f"{output.splitlines()[-1:]}\n{output}"
    broken = {rule: case for rule, case in re.findall(r"broken (\w+), (.*)", output) if rule in RULES}
    assert not broken, f"{', '.join(broken)}: {next(iter(broken.values()))}\n{output}"
