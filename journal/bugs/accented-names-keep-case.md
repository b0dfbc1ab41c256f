# Case mattered outside A to Z

The tester of the clients found that `--to écluse` missed Écluse, that Forêt and FORÊT were two zones, and that two claims to one subject both applied.

**Cause.** `plain_name` folded ASCII by hand.

**Fix.** It calls utf8proc for NFKC_Casefold first. Stored entries keep their bytes and their codes, so no verdict changes. That alone would have let a new
claim to "écluse" pass a stored one to "Écluse". So a console whose log has the old spelling after the condition's index sends the condition under that
spelling, and filters match both. A unit whose old bundle has such a zone keeps it, and is in the folded one for every entry that it had not delivered.

**Cost.** One more library. Stored entries are matched only in the case and form in which the name is typed again.

**Tests.** `Address.NamesHaveOneSpelling`, the last two of `ZoneHistory.*`, `test_case_and_the_form_of_an_accent_do_not_split_a_zone`.
