"""The keys of a backlog that an urgent command cancelled, at a console that has since lost its disk."""

from concurrent.futures import ThreadPoolExecutor

from live_mesh import LiveMesh

BACKLOG = 600


def test_no_retry_of_hundreds_that_were_cancelled_is_sent_and_every_new_key_is(mesh: LiveMesh) -> None:
    console, gate = mesh.consoles[0], mesh.relays[0]
    console.send(b"hello", wait="delivered")
    for node in mesh.nodes:
        node.kill()
    console.start()
    lasting = {"targets": gate.id, "expiry_s": 900, "wait": "queued"}
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: console.send(b"open", retry_key=f"old-{n}", first_try="true", **lasting),
                      range(BACKLOG)))
    console.send(b"close", urgent="true", **lasting)
    for node in mesh.nodes[1:]:
        node.start()
    console.send(b"end", expiry_s="never")  # the lists are queued when the urgent command goes
    end = console.send(b"end", wait="delivered")["index"]
    for_applications = [entry["text"] for entry in gate.log(end) if entry["verdict"] != "order"]
    assert for_applications == ["hello", "close", "end", "end"]

    console.kill()
    console.data = console.data.with_name("emptied")
    console.start()
    console.log(end)
    console.send(b"back", retry_key="back")
    for number in range(20):
        retry = console.submit(b"open", retry_key=f"old-{number}", targets=gate.id)
        assert retry.refusal in ((409, "in_doubt"), (409, "unsent"))
        assert console.send(b"open", retry_key=f"new-{number}", targets=gate.id)["state"] == "accepted"
    assert gate.status()["alarms"] == []
