# The page swallowed a new "close"

**Found by** the tester of the page. "Close" got no answer but went through. After an "open", the next "close" made no entry, and the form cleared in silence.

**Cause.** The page kept each unanswered command's retry key until that command was sent again, however much later.

**Fix.** It keeps only the last command's key, and any other command ends it. When it does send a repeat, it says so: it cannot know whether another console has acted in between.

**Cost.** A repeat after some other command is a new command, as the message warns.

**Test.** `test_a_close_after_an_open_is_no_repeat_of_a_close_whose_answer_was_lost`.
