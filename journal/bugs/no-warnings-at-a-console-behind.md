# A console that was behind said that no warning waited

A reader of the code ran `warn` at a truck that had just been switched on. It printed nothing, and ended with 0.

**Cause.** Each route had to ask whether its reading was whole, and this one did not.

**Fix.** The reader hands its doubt to every caller. An empty list in doubt is refused, and any other is marked.

**Tests.** `test_a_console_that_has_not_caught_up_does_not_say_that_no_warning_waits`.
