# In a hidden tab, a warning sounded up to a minute late

The tester of outside programs left the page behind another tab. The first tone came 60 s after the warning.

**Cause.** Only a repeating timer rang, and Chromium runs a hidden tab's once a minute. The polls are not held back, since each follows an answer.

**Fix.** Each poll rings too.

**Tests.** `test_a_warning_sounds_with_no_repeating_timer`.
