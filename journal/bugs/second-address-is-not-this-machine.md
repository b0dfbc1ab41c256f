# The clients refused a second address in one subnet

**Found by** the tester of the events' fixes.

**Cause.** They compared the two ends of a connection, and the kernel picks the first address as its source.

**Fix.** An address is also this machine's if a socket can connect from it. Binding alone would prove nothing under `ip_nonlocal_bind`.

**Test.** `test_the_clients_take_a_second_address_in_a_subnet_for_this_machine`.
