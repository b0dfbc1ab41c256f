# An unused spare's order shuts out a console that is in use (open)

A known issue of the developers' own. `provision --replace 2` made a spare, which stayed in its box. The replacement of console 3 then brought both orders, and console 2 was void.

**Cause.** An order counts only after the one before it. That is what keeps two registers from splitting a mesh.

**Why it stays.** `provision` is offline, and cannot know whether the first order is in force. If it is, the second must follow it. If it is not, a second that passed it by would leave in a console that may have been replaced because it was stolen. Of the two errors this is the safe one: the console says that it is revoked, and its spare works.

**Tried.** The second order was signed so as to pass the first by, on nine real processes. With the spare in its box, console 2 ran on, but the spare could never join afterwards. With the spare in use, the replacement of console 3 could not join, and the old console 3 stayed valid. A new console that waited instead would leave that one valid too.
Only orders that are independent of each other would do. Each key's pages would then need a wrap for both the old console and its spare, and the spare's arrival would need a later key that no offline bundle can hold. That was not built.

`provision` and `revoke` now name the earlier orders that go along.

**Tests.** `test_a_replacement_names_the_earlier_orders_that_it_brings`; expected to fail, `test_an_unused_spare_shuts_no_console_out_when_another_is_replaced`.
