"""Seeds on which the fault search has failed."""


def test_the_fault_search_recovers_on_seed_93106149(cli):
    cli("swarm", "--first", 93106149, "--seeds", 1)


def test_a_voter_of_a_given_up_founding_is_emptied_on_seed_971000246(cli):
    cli("swarm", "--first", 971000246, "--seeds", 1, "--trait", "go_on")


def test_no_delivered_command_is_called_unsent_on_seed_97026394(cli):
    cli("swarm", "--first", 97026394, "--seeds", 1)


def test_no_delivered_command_is_called_unsent_on_seed_132000838(cli):
    cli("swarm", "--first", 132000838, "--seeds", 1)
