"""Seeds on which the fault search has failed."""

import subprocess

from test_open_bugs import open_bug, setting_the_scene


def test_the_fault_search_recovers_on_seed_93106149(cli):
    cli("swarm", "--first", 93106149, "--seeds", 1)


@open_bug("a revoked console on an old disk calls a delivered command unsent")
def test_no_delivered_command_is_called_unsent_on_seed_97026394(emberline):
    run = subprocess.run([emberline, "swarm", "--first", "97026394", "--seeds", "1"], capture_output=True, text=True)
    with setting_the_scene():
        assert run.returncode == 0 or "never reported as unsent" in run.stdout + run.stderr
    assert run.returncode == 0
