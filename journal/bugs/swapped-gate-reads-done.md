# A swapped gate refused its "open", and its sender's table said `done`

**Found by** the tester of earlier releases' bugs. 

**Cause.** The first outcome stood, though it was the former unit's.

**Fix.** In the table, the present unit's outcome replaces it. The ticket keeps the first.

**Test.** `test_a_new_unit_that_refuses_an_open_does_not_read_done`.
