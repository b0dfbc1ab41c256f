"""A "close" that is superseded is still carried out if no later command is, and its sender learns which it was."""

import pytest
from live_mesh import eventually
from test_later_holds import GATE, site  # noqa: F401
from tokens import given_now


def give_late(site, winner):  # noqa: F811
    """The "close" is given first, and reaches its console once the gate has the other."""
    late = given_now("close", GATE) | {"expiry_s": "never"}
    site.base.submit(winner, targets=GATE, urgent="true", wait="delivered")
    ticket = site.truck.submit("close", **late, wait="queued").json["ticket"]

    def last_word():
        command = site.truck.call("GET", f"/v1/commands/{ticket}").json
        return command["receipts"][0]["state"] in ("done", "cancelled") and not command["may_still_act"] and command
    return eventually(last_word)


@pytest.mark.parametrize("winner", ["gate clsoe", "close *=3600"])
def test_a_winner_that_moves_nothing_cancels_no_close(site, winner):  # noqa: F811
    command = give_late(site, winner)
    assert command["superseded_by"] and command["confirmed"] and command["outcome"] == "done"
    assert site.moves() == ["close"]


def test_a_close_undoes_no_later_open_and_its_sender_is_told(site):  # noqa: F811
    command = give_late(site, "open")
    assert (command["superseded_at"], command["outcome"]) == ([GATE], "overtaken")
    assert site.await_rest() == ["open"]
