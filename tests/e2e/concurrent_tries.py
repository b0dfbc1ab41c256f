"""One command, on its way from every console at once."""

import signal
import uuid

from live_mesh import eventually


def send_at_once(mesh, payload, **options):
    """Gives each console's answer. The relays stand still until all have stamped their tries."""
    options["retry_key"] = str(uuid.uuid4())
    for console in mesh.consoles:
        console.send(b"hello", wait="delivered")
    for relay in mesh.relays:
        relay.process.send_signal(signal.SIGSTOP)
    for console in mesh.consoles:
        queued = console.send(payload, wait="queued", **options)
        eventually(lambda: console.command(queued)["state"] == "pending")
    for relay in mesh.relays:
        relay.process.send_signal(signal.SIGCONT)
    return [console.send(payload, wait="delivered", **options) for console in mesh.consoles]
