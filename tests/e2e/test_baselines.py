"""The baselines must deliver, or the comparison with them means nothing."""

import json
import subprocess

import pytest


def simulate(emberline, repository, *options):
    program = emberline.with_name("emberline-baseline")
    result = subprocess.run([program, "sim", repository / "scenarios/small", "--json", *options],
                            capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads(result.stdout)


@pytest.mark.parametrize("transport", ["mpl", "mpl-busy", "flood"])
def test_a_baseline_delivers_every_command_in_one_order(emberline, repository, transport):
    report = simulate(emberline, repository, "--transport", transport)
    assert report["safe"] and not report["first_late"]


def test_trickle_suppresses_what_flooding_sends(emberline, repository):
    suppressed, blind = (simulate(emberline, repository, "--data-redundancy", copies)["airtime"]["data"]["cost"]
                         for copies in ("1", "1000"))
    assert suppressed < 0.9 < blind
