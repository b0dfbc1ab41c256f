# A reader that closed its sending half was cut off

Found by the second breaker of the tools, with a client like `nc`.

**Cause.** Once a stream had begun, the end of the client's input was taken for its leaving.

**Fix.** A bounded stream goes on, since its next write finds a client that has gone. A follower is sent a leading zero of its next chunk's size, to which a client that has gone answers with a reset.

**Left.** A follower by HTTP/1.0 has no chunks, and nothing harmless can be sent to it. It is still reset. That is how nginx reads, whose gone clients must give their places back.

**Tests.** `test_a_reader_that_half_closes_gets_all_of_a_stream`, `test_a_follower_that_half_closes_gets_the_next_entry`.
