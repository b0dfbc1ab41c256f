"""The metrics, their page of the manual, and the alert rules, as Prometheus's own tool reads them."""

import json
import re
import subprocess

from live_mesh import eventually


def scrape(node):
    return node.call("GET", "/metrics").body.decode()


def samples_of(text):
    return dict(line.split() for line in text.splitlines() if not line.startswith("#"))


def test_every_metric_is_well_formed_and_documented(lone_console, repository):
    text = scrape(lone_console)
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    served = set(re.findall(r"^# TYPE emberline_(\w+)", text, re.M))
    rows = re.findall(r"^\| (`.*?) \|", (repository / "docs/operators/monitoring.md").read_text(), re.M)
    assert served == set(re.findall(r"`(\w+)`", " ".join(rows)))
    rules = (repository / "examples/monitoring/alerts.yml").read_text()
    assert set(re.findall(r"emberline_(\w+?)(?:_bucket)?\b", rules)) <= served


def test_an_expired_and_a_failed_command_raise_their_alerts(stranded_console, repository, tmp_path):
    console, gate = stranded_console, stranded_console.mesh.relays[0]
    before = samples_of(scrape(console))
    assert console.submit(b"too late", expiry_s=0.1).refusal == (410, "expired")
    for relay in console.mesh.relays:
        relay.start()
    for outcome in ("done", "failed"):
        index = console.send(b"close", targets=gate.id, wait="delivered")["index"]
        eventually(lambda: gate.call("POST", f"/v1/log/{index}/{outcome}").status == 200)
    eventually(lambda: samples_of(scrape(console))["emberline_awaiting_commands"] == "0")
    after = samples_of(scrape(console))
    assert [after[f"emberline_{name}"] for name in (
        "commands_submitted_total", "commands_confirmed_total", "command_accept_seconds_count")] == ["3", "1", "2"]

    firing = [{"labels": f'{{alertname="Emberline{name}"}}', "value": 1}
              for name in ("CommandNotSent", "CommandFailed")]
    query = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "1m", "exp_samples": firing}
    # After a power cut, Prometheus has no sample from before.
    runs = [[{"series": name, "values": f"{first.get(name, '_')} {after[name]}"} for name in after if "command" in name]
            for first in (before, {})]
    tests = [{"interval": "1m", "input_series": series, "promql_expr_test": [query]} for series in runs]
    # A restart between two samples, after which the counters are as they have long been.
    uptime = "emberline_uptime_seconds"
    uptimes = {"series": uptime, "values": f"1000+60x11 {after.get(uptime, '_')}"}
    level = [{"series": name, "values": f"{after[name]}x12"} for name in after if "command" in name]
    tests.append({"interval": "1m", "input_series": [uptimes, *level],
                  "promql_expr_test": [{**query, "eval_time": "11m", "exp_samples": []},
                                       {**query, "eval_time": "12m"}]})
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(repository / "examples/monitoring/alerts.yml")],
        "tests": tests}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
