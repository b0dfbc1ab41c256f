"""Seeds on which the fault search once failed."""


def test_the_fault_search_recovers_on_seed_93106149(cli):
    cli("swarm", "--first", 93106149, "--seeds", 1)
