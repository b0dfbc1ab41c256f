# A live command reads `expired` while the simulated medium is away

Found by the tester of the record, in 12 of 36 runs under faults. A node takes its clock from the medium, so without one it knows no age, and any expiry may have passed. A follower waits for the time, and a plain read does not.

Open, and no cure has been tried. A plain read could wait or be refused likewise.

Test, expected to fail: `test_a_live_command_does_not_read_expired_while_the_medium_is_away`.
