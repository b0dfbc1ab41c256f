"""The alert rules, on made-up samples."""

import json
import subprocess

import pytest


@pytest.fixture
def fires(repository, tmp_path):
    """Whether any alert fires in five minutes of these samples, which are 5 s apart."""
    def fires(samples):
        query = {"expr": 'group(count_over_time(ALERTS{alertstate="firing"}[5m]))', "eval_time": "5m",
                 "exp_samples": [{"labels": "{}", "value": 1}]}
        series = [{"series": name, "values": values} for name, values in samples.items()]
        (tmp_path / "test.yml").write_text(json.dumps({
            "rule_files": [str(repository / "examples/monitoring/alerts.yml")], "evaluation_interval": "5s",
            "tests": [{"interval": "5s", "input_series": series, "promql_expr_test": [query]}]}))
        return subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"]).returncode == 0

    assert fires({'up{job="emberline"}': "0x60"})
    return fires


def test_the_death_of_a_second_console_fires_an_alert(fires):
    """It has its own token, and so its own job."""
    assert fires({'up{job="emberline"}': "1x60", 'up{job="emberline-truck"}': "0x60"})


def test_a_cut_off_console_that_keeps_restarting_fires_an_alert(fires):
    since_boot = " ".join(["0 5 10 15 20 stale"] * 10)
    assert fires({'up{job="emberline"}': " ".join(["1 1 1 1 1 0"] * 10),
                  'emberline_paused_seconds{job="emberline"}': since_boot,
                  'emberline_uptime_seconds{job="emberline"}': since_boot})


def test_one_restart_fires_none(fires):
    assert not fires({'emberline_uptime_seconds{job="emberline"}': "900+5x20 0+5x39"})


def test_an_overridden_command_fires_an_alert(fires):
    assert fires({'emberline_commands_overridden_total{job="emberline"}': "0x20 1x39"})


@pytest.mark.parametrize("slowdown", [1, 4, 64])
def test_only_a_pause_or_a_wait_that_is_long_for_its_radio_fires_an_alert(fires, slowdown):
    def pause(seconds):
        return {'emberline_paused_seconds{job="emberline"}': f"{seconds * slowdown}x60"}

    def waits(seconds):
        bounds = {str(bound * slowdown): bound for bound in (5, 10, 30)} | {"+Inf": float("inf")}
        return {f'emberline_command_accept_seconds_bucket{{job="emberline",le="{name}"}}':
                f"0+{int(seconds <= bound)}x60" for name, bound in bounds.items()}

    radio = {'emberline_slowdown{job="emberline"}': f"{slowdown}x60"}
    assert [fires(radio | case) for case in (pause(29), waits(9), pause(31), waits(11))] == [False, False, True, True]
