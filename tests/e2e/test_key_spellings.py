"""What a retry key finds, and what it does not."""

import uuid


def test_a_command_is_found_by_its_uuid_in_either_case(lone_console):
    key = "abcdef00-0000-4000-8000-000000000001"
    lone_console.send("close", retry_key=key)
    assert lone_console.call("GET", "/v1/commands", retry_key=key.upper()).lines


def test_an_invalid_target_is_no_repeat_of_a_broadcast(lone_console):
    key = str(uuid.uuid4())
    lone_console.send("close", retry_key=key)
    assert lone_console.submit("close", retry_key=key, targets=70000).refusal == (400, "invalid")


def test_a_retry_whose_condition_was_read_anew_is_refused(lone_console):
    options = {"retry_key": str(uuid.uuid4()), "targets": 1}
    index = lone_console.send("open", if_quiet_since=0, **options)["index"]
    assert lone_console.submit("open", if_quiet_since=index, **options).refusal == (409, "key_reused")
