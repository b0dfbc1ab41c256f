"""Plays a run on behalf of a test."""

import re
import subprocess
import sys
from pathlib import Path


def launch(repository: Path, module: str, *words: object) -> subprocess.CompletedProcess[str]:
    """Linux shares a busy machine out by session. Each node has its own, so without one their clients would starve."""
    command = [sys.executable, "-m", module, *map(str, words)]
    with subprocess.Popen(command, cwd=repository, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                          start_new_session=True) as run:
        try:
            output = run.communicate()
        finally:
            run.terminate()  # If the test is cut short, the run then ends its nodes.
    return subprocess.CompletedProcess(command, run.returncode, *output)


def cause_first(result: subprocess.CompletedProcess[str]) -> str:
    """A run's output behind one line that says why it failed, since a summary may keep no more."""
    broken = re.findall(r"^  BROKEN +(.*) \(.*\n +(.{,100})", result.stdout, re.MULTILINE)
    # A process that died, or a run that stuck, breaks other promises in its wake.
    broken.sort(key=lambda verdict: (" dies " not in verdict[0], verdict[0] != "everyone catches up"))
    causes = [f"{promise}: {example}" for promise, example in broken]
    causes += re.findall(r"^  (untested .*)", result.stdout, re.MULTILINE) + result.stderr.splitlines()[-1:]
    return f"{'; '.join(causes) or f'exit code {result.returncode}'}\n{result.stdout}{result.stderr}"
