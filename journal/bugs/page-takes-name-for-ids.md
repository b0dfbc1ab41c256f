# The page sent a command for the unit "4 5" to units 4 and 5

Found by the tester of the core. The page offered that name in its own list.

**Cause.** It split any text of digits and spaces into ids.

**Fix.** It splits only what its roster shows to be no name. Until the roster has loaded it splits nothing, and the console refuses what it does not know. No other client splits at spaces.

**Test.** `test_a_name_of_digits_and_spaces_is_not_taken_for_ids`.
