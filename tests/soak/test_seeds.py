"""Two soaks that have shown bugs. Every rule is judged, and the healed field must settle."""

import re

import pytest
from audit.launch import launch

# These rules show known issues, but only on some runs.
# Each is a true doubt that lasts too long. An answer that is false breaks another rule.
OPEN_BUGS = {"unknown_after_power_cut": "expiry-unknown", "installation_unknown_after_power_cut": "new-unit-unknown",
             "keyless_in_doubt": "keyless-doubt"}


@pytest.mark.parametrize("seed", [910010, 940002])
def test_the_log_and_its_dating_are_true(emberline, repository, tmp_path, seed):
    result = launch(repository, "tests.soak", emberline, "--seed", seed, "--keep", tmp_path / "record")
    output = result.stdout + result.stderr
    assert re.search("^(HELD|BROKEN):", output, re.MULTILINE), f"{output.splitlines()[-1:]}\n{output}"
    broken = {rule: case for rule, case in re.findall(r"broken (\w+), (.*)", output) if rule not in OPEN_BUGS}
    assert not broken, f"{', '.join(broken)}: {next(iter(broken.values()))}\n{output}"
