# An urgent command got 429 while 448 routine requests waited

**Found by** the tester of the clients: from reading the code.

**Cause.** The queue kept room for urgent commands, but the requests that wait for answers did not.

**Fix.** Eight further places are for urgent commands.

**Test.** `test_waiting_routine_commands_leave_room_for_an_urgent_one`.
