# After a rename, a tap opened the wrong gate

The tester of the page swapped two gates' names with the page open. It kept the old names, and a tap on one opened the other.

The page read names again only when `roster_revision` changed, which no longer follows the roster, and a tap sent an id. Now it reads them when the count of orders, or a name or zone in the table of units, changes. A tap sends the name that is shown, so the console resolves it even if the page lags. The card of a renamed unit closes.

Test: `test_a_tap_goes_to_the_unit_that_has_the_name_now_and_the_page_follows_a_rename` in `tests/e2e/test_board.py`.
