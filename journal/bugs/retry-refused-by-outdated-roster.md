# A retry got 400 once another unit was renamed

The tester of zones and keys found that an outdated console refused a name or a condition before it looked the retry key up.

It had the cause of [a retry after a rename](retry-refused-after-rename.md), and that fix ended it: any fault of the address counts only if the command is no retry.

**Test.** `ZoneStory.AnOutdatedConsoleAnswersTheRetryOfWhatItWouldNowRefuse`.
