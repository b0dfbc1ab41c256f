# After a power cut, the gate obeyed a fresh "close" 10 s late

**Found by** the tester of the fixes to the clients. It took any earlier entry past the gate's cursor whose expiry still ran, even one to another unit.

**Cause.** A plain read now waits at an entry whose expiry the node cannot judge yet, and the gate read the whole log so. The siren did the same with its own commands.

**Fix.** Both scan with `stale`, having checked `caught_up` themselves. They ask again, strictly and briefly, only for an expired command that no later one supersedes.

**Cost.** One more request for each such command. A superseded command that has also expired is reported "superseded". `examples/handoff` still waits, since it relies on the refusal of a node that has not caught up, and moves nothing.

**Tests.** `test_a_fresh_close_does_not_wait_for_the_expiry_of_earlier_entries_to_be_judged` and the two after it.
