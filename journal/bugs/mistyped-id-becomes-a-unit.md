# A command to a mistyped id added a silent unit for good

**Found by** the tester of the page.

**Cause.** The table listed every id that the log names.

**Fix.** An id that the roster lacks is listed once it has answered a census or sent a receipt, or while the roster is known to be outdated.

**Test.** `test_a_mistyped_id_is_no_unit`.
