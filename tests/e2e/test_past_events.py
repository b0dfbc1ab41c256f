"""What a console lists of events, and what a timeline holds, after a full card or a new incident."""

from live_mesh import PATIENCE_S, eventually
from pages import await_text, text_of
from small_cluster import rows_of
from test_board import open_board
from test_new_incident import await_incident, begin


def events_at(console, field):
    return {event["text"]: event[field] for event in console.call("GET", "/v1/events").lines}


def test_a_console_that_could_not_save_an_event_says_so_and_gets_it_back_from_another(mesh):
    sound, full = mesh.consoles
    full.set_disk_full(True)
    assert sound.call("POST", "/v1/events", "fire", wait="true", timeout_s=PATIENCE_S).status == 200
    assert eventually(lambda: events_at(full, "saved")) == {"fire": False}
    mesh.swap(mesh.nodes, [full])
    for node in mesh.nodes:
        if node is not full:
            node.start()
    eventually(lambda: events_at(full, "saved") == {"fire": True})


def test_a_drills_event_leaves_the_banner_and_the_timeline_with_the_next_incident(mesh, cli, browser):
    console, sensor = mesh.consoles[0], mesh.relays[0]
    console.send("drill", wait="delivered")
    sensor.call("POST", "/v1/events", "smoke")
    open_board(browser, console)
    await_text(browser, "#headline", "smoke")
    eventually(lambda: events_at(console, "age_min_s")["smoke"] > 10)
    await_incident(sensor, begin(cli, console))
    eventually(lambda: "smoke" not in text_of(browser, "body"))
    console.send("real", wait="delivered")
    sensor.call("POST", "/v1/events", "fire")
    await_text(browser, "#headline", "fire")
    eventually(lambda: b'"fire"' in console.call("GET", "/v1/notes").body)

    def texts(name, *options):
        cli("timeline", console.data, "--out", name, *options)
        return {row["text"] for row in rows_of(mesh.folder / name) if row["kind"] in ("command", "event", "incident")}

    assert texts("this.csv") == {"real", "fire"}
    assert texts("all.csv", "--all") == {"drill", "smoke", "a new incident begins", "real", "fire"}
    console.kill()
    console.start()
    assert events_at(console, "before_incident") == {"smoke": True, "fire": False}
