# revoke waited for a console that had signed off

Found by the second tester of the operator's tools. It said that the console goes on with the order, which it never did.

**Cause.** `require_carrier` did not look at the sign-off.

**Fix.** It refuses before anything is signed, at no cost.

**Test.** `test_a_console_that_has_signed_off_is_given_no_order`.
