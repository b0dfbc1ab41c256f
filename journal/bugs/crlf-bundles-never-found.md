# Files of a bundle were misread after a copy or an edit

Found by the tester of other projects' failures. With Windows line ends no unit was a founder, and a token with a byte order mark locked clients out.

**Cause.** The entry was compared whole, and tokens were trimmed only at the end.

**Fix.** Both are read by `read_one_line`. A token that is no UTF-8 text is refused, and `install` refuses a spoilt entry or a missing `names.json`.

**Cost.** None.

**Test.** `test_a_copy_is_installed_rightly_or_refused_with_its_cause`.
