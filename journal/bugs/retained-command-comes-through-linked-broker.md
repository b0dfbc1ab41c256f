# A linked broker passed an old retained "open" on as new

Found by the tester of the reports. At each reconnection it gets the retained message, and publishes it as if live. The bridge now asks to see the flag, and refuses every retained command. To remember the last one instead
would fail when the near broker has lost it. The cost: a sender that retained its commands must stop.

Test: in tests/e2e/test_bridge_faults.py, `test_a_retained_command_is_refused`.
