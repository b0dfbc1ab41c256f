# The hand-off gave up too soon on a slowed radio

A lead of the developers' own. `handoff.py` waited 60 s at most, and left its command the default expiry of 30 s, whatever the slow-down. That gives no wrong answer, only code 4. It was not seen to fail: on one hop at a slow-down of 300, a take needed 29 to 56 s of its 60.

**Fix.** Both now grow with the slow-down in the node's status, the wait up to the API's hour. It costs the bytes of an expiry, on a slowed radio only.

The lead that a lost holder's sector can never be taken after a successor was wrong. The new mesh cannot prove the old one's entries, so it must not guess that the sector is free. Any unit with that id's bundle can release it.

**Tests.** `test_a_hand_off_waits_as_much_longer_as_its_radio_is_slower`, `test_after_a_successor_a_lost_holders_replacement_frees_its_sector`.
