# The bridge did not count a pause between dating a command and sending it

A lead of the developers' own. Stopped for 4 s at that point, it sent an "open" with an expiry of 3 s, which was accepted as fresh.

**Cause.** The wait was worked out before the connection was made, and the node counted on only from the request's last byte.

**Fix.** The wait is worked out once the connection stands, and the head goes alone. If that took 250 ms, the body is never sent, and the broker brings the message again. The node counts from the head, for every client. Dating it later without that check would only have narrowed the gap.

**Cost.** A second packet for each command, and a new session after such a pause.

**Left.** A proxy that gathers the request hides a pause between its two parts, as it hides its own.

**Test.** `test_a_pause_as_the_bridge_sends_a_command_counts_as_its_wait`.
