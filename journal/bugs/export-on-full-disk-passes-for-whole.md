# An export at a node that could not save passed for the whole log

Found by the tester of the operator's tools. The node knew of 25 entries and had saved 5, and the export said "complete".

The command heeded the newest index only while there was a gap. It now always does. A busy node is a write behind at any moment, so the command first waits up to 15 s for it to deliver what it knew of.

Test: `test_an_export_at_a_node_that_cannot_save_says_that_its_end_is_missing`.
