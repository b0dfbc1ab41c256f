# An unseen warning hid that the console was cut off

The tester of the page left a warning unseen at a truck, cut the truck off, and seized its sector. Both pages said "yours" for the whole cut. The same warning hid "A command was not sent".

**Cause.** The banner had one line, and a warning took it. Nothing marked a sector as doubtful. Putting the cut first would only have hidden the warning in its turn.

**Fix.** Each kind of bad news has a line of its own, and the banner grows from the third on. A console that is paused or silent calls its sectors "unconfirmed", and names them in the banner. A list of warnings that the console cannot vouch for has a line too.

**Tests.** `test_a_warning_a_cut_and_a_lost_command_hide_none_of_each_other` and `test_the_page_says_when_it_may_lack_warnings`.
