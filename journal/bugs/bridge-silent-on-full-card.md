# On a full card, one command silenced the bridge

Found by the tester of the clients. The submit waited 60 s for the disk, the bridge gave up after 15, and the message came again. The submit now ends after 10 s, with an error that is published.
A failure to save the cursor no longer ends the bridge either. The cost: such a message is acknowledged though it is not on the disk, and its answer says so.

Test: in tests/e2e/test_bridge_faults.py, `test_on_a_full_card_every_command_is_answered`.
