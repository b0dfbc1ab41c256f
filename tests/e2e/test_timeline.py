"""`emberline timeline` merges the consoles' logbooks into one record."""

import json

from live_mesh import PATIENCE_S, eventually
from pages import await_text, is_wider_than_phone, text_of, texts_of, use_phone
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select
from small_cluster import rows_of
from test_console_page_faults import boot, report

HOSTILE = "=1+1,\"</script><!--<img src=x onerror=\"document.title='run'\">"


def await_note(console, outcome):
    eventually(lambda: outcome in [note["outcome"] for note in console.call("GET", "/v1/notes").lines])


def cells(rows, kind, *columns):
    return [tuple(row[column] for column in columns) for row in rows if row["kind"] == kind]


def test_the_timeline_has_receipts_unsent_commands_outages_events_and_changes_of_the_roster(named_mesh, cli, tmp_path):
    base, truck = named_mesh.consoles
    gate, siren, *_, lost = named_mesh.relays
    close = base.send(b"close", targets="Gate 3")
    sound = truck.send(b"sound", targets="siren-4")
    report(gate, close["index"], "done")
    report(siren, sound["index"], "failed")
    eventually(lambda: base.command(close)["confirmed"] and "failed" in truck.command(sound)["summary"])
    gate.call("POST", "/v1/events", b"smoke")
    for console in base, truck:
        eventually(lambda: b"smoke" in console.call("GET", "/v1/notes").body)
    lost.kill()
    eventually(lambda: base.call("GET", "/v1/nodes", target=lost.id).json["heard"] is False)
    cli("revoke", lost.id, "--data", base.data, "--timeout", PATIENCE_S)

    boot(truck, in_reach=False)
    assert truck.submit(b"open", targets="gate-6", expiry_s=1).json["state"] == "expired"
    await_note(truck, "paused")
    truck.send(b"waits", targets="zone:north", wait="queued")
    truck.stop()
    cli("log", "export", "truck.logbook", "--data", truck.data, "--bundle", truck.bundle)
    assert cli("timeline", base.data, "truck.logbook", "truck.logbook", "--out", "all.csv", "--json")["gaps"] == []
    assert [path.name for path in tmp_path.glob("all*")] == ["all.csv"]
    rows = rows_of(tmp_path / "all.csv")
    assert sorted(cells(rows, "command", "text", "index", "console", "targets", "outcome")) == [
        ("close", "1", "1", "Gate 3", "done"), ("open", "", "2", "gate-6", "not sent"),
        ("sound", "2", "2", "siren-4", "failed"), ("waits", "", "2", "zone:north", "unknown")]
    assert cells(rows, "event", "text", "targets") == [("smoke", "Gate 3")]
    assert cells(rows, "roster", "text", "outcome") == [("node 7 is revoked", "in force")]
    outages = cells(rows, "outage", "console", "outcome", "targets")
    assert ("1", "silent", "node 7") in outages and ("2", "paused", "") in outages
    assert [word for by, word, _ in outages if by == "2" and word in ("on", "off")] == ["on", "off", "on", "off"]

    assert "no logbook of console 2" in cli("timeline", base.data, "--out", "part.csv", code=4).stdout
    rows = rows_of(tmp_path / "part.csv")
    assert ("sound", "sent") in cells(rows, "command", "text", "outcome") and rows[-1]["kind"] == "gap"


def test_a_stopped_consoles_logbook_shows_the_end_only_beside_those_of_all_others(named_mesh, cli):
    base, truck = named_mesh.consoles
    truck.send(b"open", wait="delivered")
    truck.stop()
    base.send(b"close", wait="delivered")
    base.stop()
    for console in base, truck:
        cli("log", "export", f"{console.id}.logbook", "--data", console.data, "--bundle", console.bundle)
    assert "may go on after entry 1" in cli("timeline", "2.logbook", "--out", "part.csv", code=4).stdout
    assert cli("timeline", "1.logbook", "2.logbook", "--out", "all.csv", "--json")["gaps"] == []


def test_an_unsent_command_outlasts_a_kill_and_the_consoles_memory_of_it(stranded_console, cli, tmp_path):
    console = stranded_console
    close = console.submit(b"close", expiry_s=0.1).json
    boot(console)
    for _ in range(4100):
        console.submit(b"x", expiry_s=1, waited_s=2, timeout_s=0)
    eventually(lambda: console.submit(b"x", expiry_s=0.1) and
               console.call("GET", f"/v1/commands/{close['ticket']}", stale="true").status == 404)
    console.stop()
    console.start()
    assert "No console had caught up" in cli("timeline", console.data, "--out", "all.csv", code=4).stdout
    assert cells(rows_of(tmp_path / "all.csv"), "command", "text", "outcome").count(("close", "not sent")) == 1


def test_text_stays_text_in_the_table_and_on_the_page(lone_console, cli, browser, tmp_path):
    report(lone_console, lone_console.send(HOSTILE.encode(), targets=1)["index"], "failed")
    for _ in range(520):
        lone_console.send(b"x", wait="queued")
    lone_console.send(b"the last", wait="delivered")
    eventually(lambda: b"failed" in lone_console.call("GET", "/v1/log", record="true", limit=1).body)
    cli("timeline", lone_console.data, "--out", "all.csv", "--out", "all.html")
    assert cells(rows_of(tmp_path / "all.csv"), "command", "text")[0] == ("'" + HOSTILE,)

    use_phone(browser)
    browser.get((tmp_path / "all.html").as_uri())
    await_text(browser, "#summary", "1 failed, 521 sent")
    assert not is_wider_than_phone(browser) and "the last" not in text_of(browser, "#rows")
    browser.find_element(By.ID, "later").click()
    await_text(browser, "#rows", "the last")
    browser.find_element(By.ID, "search").send_keys("command")
    Select(browser.find_element(By.ID, "shown")).select_by_value("trouble")
    await_text(browser, "#count", "1 to 1 of 1")
    assert HOSTILE in texts_of(browser, "td") and browser.title == "Incident timeline"


def test_wrong_files_are_refused_and_doubts_are_named(lone_console, cli, tmp_path):
    for text in b"one", b"two", b"three":
        lone_console.send(text, wait="delivered")
    cli("log", "export", "whole.logbook", "--data", lone_console.data)
    lines = [json.loads(line) for line in (tmp_path / "whole.logbook").read_text().splitlines()]
    *head, one, two, three, end = lines

    def write(name, documents):
        text = "".join(json.dumps(each) + "\r\n" for each in documents)
        (tmp_path / name).write_text(text, encoding="utf-8-sig")

    def merged(documents, code):
        write("other", documents)
        (tmp_path / "all.csv").unlink(missing_ok=True)
        result = cli("timeline", "whole.logbook", "other", "--out", "all.csv", code=code)
        assert len(list(tmp_path.glob("all*"))) == (code != 2)
        return result.stdout + result.stderr

    merged(lines, 0)
    merged([two, three], 0)
    assert "is empty" in cli("timeline", "/dev/null", "--out", "none.csv", code=2).stderr
    assert "cut short" in merged(lines[:-1], 2)
    assert "entry 2 of mesh" in merged([*head, one, three, end], 2)
    assert "a file of its own" in merged(lines + lines, 2)
    assert "other, line 1: not an entry" in merged(["index,console"], 2)
    assert "different meshes" in merged([{**one, "mesh": "1" * 16}], 2)
    assert "receipts of entry 1" in merged([{**one, "receipts": [1]}], 2)
    assert "9 entries or more" in merged([*head, {"newest_index": 9}], 4)
    assert "differ from entry 3" in merged([one, two, {**three, "hash": "1" * 16, "cursor": ""}], 4)
    assert cells(rows_of(tmp_path / "all.csv"), "command", "index") == [("1",), ("2",), ("3",), ("3",)]
    assert "exists already" in cli("timeline", "other", "--out", "all.csv", code=2).stderr
    assert ".html for a page" in cli("timeline", "other", "--out", "all.xlsx", code=2).stderr

    def dated(entry, second, clock=1):
        return {**entry, "time": f"2027-01-05T13:36:{second}Z", "time_clock": clock, "time_estimated": False}

    notes = [{**head[1], "id": text, "text": text, "time": f"2027-01-05T13:36:{second}Z", "after": after}
             for text, second, after in [("c", 25, 0), ("b", 20, 2), ("a", 20, 1), ("on", "09", 0)]]
    write("whole.logbook", [head[0], *notes, dated(one, 10), dated(two, 20), dated(three, 30), end])
    assert "differ by 40 s" in merged([dated(one, 50, clock=2)], 4)
    assert [row["text"] for row in rows_of(tmp_path / "all.csv")] == ["on", "one", "a", "two", "b", "c", "three", ""]
