# Two consoles held a subject that outgrew 32 bytes when folded

**Found by** the tester of the clients' leads.

**Cause.** Such a name was folded only from A to Z.

**Fix.** It is folded whole, cut short, and ends with a hash. Refusing it would have broken programs that work today.

**Test.** `test_a_subject_that_grows_as_it_is_folded_has_one_holder`.
