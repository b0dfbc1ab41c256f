"""The retrial of a limit, on stand-ins for two builds."""

import subprocess
import sys

import pytest

STORY = "ConsoleStory.AJoinCausesNoStall"  # its one row is stall_s, at most 2
STAND_IN = """#!{python} -S
import os
seed = int(os.environ["STORY_SEED"])
value = {figure}
if value is None:
    print("Google Test trace: replay with STORY_SEED=", seed)
    value = 1
word = "kept" if value <= 2 else "MISSED on 1"
print(f"figure {story} stall_s: limit at_most 2, {{word}}: median = {{value}}, worst = {{value}} of {{value}}")
"""
USUAL = "3 if seed % 24 == 0 else 1 + seed % 7 / 10"


@pytest.mark.parametrize("old, new, code, words", [
    (USUAL, "3 if seed % 24 == 5 else 1 + (seed + 3) % 7 / 10", 0, "stall_s: luck"),
    (USUAL, f"1.1 * ({USUAL})", 1, "stall_s: WORSE"),
    ("1.5", "3 if seed % 3 == 0 else 1", 1, "stall_s: WORSE"),
    ("1.5", "3 if seed == 2 else 1.5", 1, "1 of 96 past the limit"),
    (USUAL, f"None if seed == 9 else {USUAL}", 1, "fails in the new build, with STORY_SEED of [9]"),
], ids=["other luck", "a tenth slower", "more misses", "a miss of its own", "a failed check"])
def test_only_a_build_that_misses_no_more_and_is_no_slower_is_excused(repository, tmp_path, old, new, code, words):
    for build, figure in (("old", old), ("new", new)):
        program = tmp_path / build / "sim_tests"
        program.parent.mkdir()
        program.write_text(STAND_IN.format(python=sys.executable, figure=figure, story=STORY))
        program.chmod(0o755)
    done = subprocess.run([repository / "tools/retrial.py", tmp_path / "old", tmp_path / "new", STORY, "--seed", "1",
                           "-j", "2"], capture_output=True, text=True)
    assert done.returncode == code and words in done.stdout, done.stdout + done.stderr
