# A reader whose cursor's entry no node can refill gets no later entry

A lead of the breaker of the cursors. Where a neighbour had the entry, the gate closed after 4 s.
With it damaged at all five nodes the gate never closed, but [the order had stopped](gap-in-every-log.md), so no new command came either. What the cursor adds is the loss of entries that the node had and the reader had not read.

**Tried.** The cursor's hash was checked against the next entry, whose hash covers it. The cursor then passed, and the read was refused all the same: that entry's proof cannot be checked without the one before it, which may be of the same pack. The change was dropped.

**Fix.** The cursor is checked so, and the signature is tried on the entries that are readable, since it verifies only if they are the whole message. If it fails, the reader waits as before.

This was first rejected, since the lost entry may be one that a stolen unit put before that message with the same stamp. Other nodes then call the message `forged`, and this one `authenticated`. But its console did sign it, and such a thief can split the log anyway.

**Left.** A cursor inside a pack stays stuck. The pack's one signature covers the lost entry, so nothing can prove the rest. Handing it over as unproven would make a reader pass a true "close" by for good, which a neighbour may yet bring. `test_also_if_that_entry_shares_its_signature…` is expected to fail.

**Test.** `test_a_reader_goes_on_from_an_entry_that_no_node_can_refill`.
