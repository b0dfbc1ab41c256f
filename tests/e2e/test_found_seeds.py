"""Seeds on which the fault search has failed."""

import subprocess

from open_bug import open_bug, promise


def test_the_fault_search_recovers_on_seed_93106149(cli):
    cli("swarm", "--first", 93106149, "--seeds", 1)


def test_a_voter_of_a_given_up_founding_is_emptied_on_seed_971000246(cli):
    cli("swarm", "--first", 971000246, "--seeds", 1, "--trait", "go_on")


def test_no_delivered_command_is_called_unsent_on_seed_97026394(cli):
    cli("swarm", "--first", 97026394, "--seeds", 1)


def test_no_delivered_command_is_called_unsent_on_seed_132000838(cli):
    cli("swarm", "--first", 132000838, "--seeds", 1)


@open_bug  # known issue: start-before-boot
def test_a_span_holds_the_time_of_its_giving_on_seed_5570366(emberline):
    traits = ["--trait", "givers", "--trait", "ip_links", "--trait", "clock_steps"]
    search = subprocess.run([emberline, "swarm", "--first", "5570366", "--seeds", "1", *traits], capture_output=True)
    assert search.returncode in (0, 1)
    promise(search.returncode == 0)
