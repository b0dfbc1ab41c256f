"""A sensor's event reaches the consoles."""

from live_mesh import PATIENCE_S, eventually


def events_at(console, **options):
    return console.call("GET", "/v1/events", **options).lines


def test_an_event_reaches_each_console_and_outlasts_its_restart(mesh):
    sensor = mesh.relays[-1]
    first = sensor.call("POST", "/v1/events", "FIRE 91°C".encode(), wait="true", timeout_s=PATIENCE_S).json
    assert first["received"]
    for console in mesh.consoles:
        eventually(lambda: events_at(console))
    second = mesh.consoles[0].call("POST", "/v1/events", b"all clear").json
    for console in mesh.consoles:
        eventually(lambda: events_at(console, after=events_at(console)[0]["cursor"]))
    mesh.consoles[0].stop()
    mesh.consoles[0].start()
    for console in mesh.consoles:
        assert [(event["id"], event["node"], event["text"]) for event in events_at(console)] == [
            (first["id"], sensor.id, "FIRE 91°C"), (second["id"], 1, "all clear")]


def test_unfit_events_and_too_many_are_refused(make_mesh):
    [sensor] = make_mesh(consoles=1, relays=1).relays
    sensor.start()
    for text in (b"", b"x" * 33, b"\xff"):
        assert sensor.call("POST", "/v1/events", text).refusal == (400, "invalid")
    assert sensor.call("GET", "/v1/events").refusal == (409, "not_a_console")
    assert sensor.call("POST", "/v1/events", b"smoke", wait="true", timeout_s=0.1).refusal == (504, "timeout")
    for _ in range(63):
        assert not sensor.call("POST", "/v1/events", b"smoke").json["received"]
    assert sensor.call("POST", "/v1/events", b"smoke").refusal == (429, "queue_full")


def texts_at(console, **options):
    return [event["text"] for event in events_at(console, **options)]


def post(unit, text):
    assert unit.call("POST", "/v1/events", text, wait="true", timeout_s=PATIENCE_S).json["received"]


def test_a_power_cut_does_not_keep_an_event_from_the_other_consoles(mesh):
    mesh.consoles[1].kill()
    post(mesh.consoles[0], b"FIRE")
    for node in mesh.nodes:
        node.kill()
    for node in mesh.nodes:
        node.start()
    assert eventually(lambda: texts_at(mesh.consoles[1])) == ["FIRE"]


def test_a_reader_skips_no_event_when_its_last_was_unsaved(make_mesh):
    mesh = make_mesh(consoles=1, relays=5)
    mesh.start()
    [console] = mesh.consoles
    post(mesh.relays[0], b"first")
    console.set_disk_full(True)
    mesh.relays[0].call("POST", "/v1/events", b"smoke")
    eventually(lambda: "smoke" in texts_at(console))
    cursor = events_at(console)[-1]["cursor"]
    console.kill()
    console.start()
    post(console, b"FIRE")
    eventually(lambda: "smoke" in texts_at(console))
    assert "FIRE" in texts_at(console, after=cursor)


def test_a_unit_whose_card_is_full_has_a_console_save_its_event(mesh):
    sound, full = mesh.consoles
    for unit, text in (full, "smoke"), (mesh.relays[0], "fire"):
        unit.set_disk_full(True)
        post(unit, text)
        assert [event["saved"] for event in events_at(sound) if event["text"] == text] == [True]
    eventually(lambda: "fire" in texts_at(full))
    assert [event["saved"] for event in events_at(full)] == [False, False]


def test_the_repeat_of_a_refused_post_is_the_same_event(make_mesh):
    mesh = make_mesh(consoles=1, relays=5)
    mesh.start()
    [console], sensor = mesh.consoles, mesh.relays[0]
    console.kill()
    sensor.set_disk_full(True)
    answers = [sensor.call("POST", "/v1/events", "fire") for _ in range(2)]
    assert [answer.refusal for answer in answers] == [(503, "disk_failing")] * 2
    sensor.set_disk_full(False)
    answers.append(eventually(lambda: (last := sensor.call("POST", "/v1/events", "fire")).status == 200 and last))
    console.start()
    post(sensor, "fire")
    eventually(lambda: len(events_at(console)) > 1)
    [first] = {answer.json["id"] for answer in answers}
    assert sorted(event["id"] == first for event in events_at(console)) == [False, True]
