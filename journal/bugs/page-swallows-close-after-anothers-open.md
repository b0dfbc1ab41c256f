# The page took a new "close" for a repeat after another console's "open"

Found by the tester of the clients. The page kept the key of a command whose answer was lost until its own tab sent something else, even while it listed that command as confirmed.

Once the console lists the command and the log has gone on past it, the page now takes that as its answer, and empties the form as it does for any answer. What is typed afterwards is a new command.

Test: `test_a_close_is_no_repeat_once_the_log_has_gone_on_past_the_one_whose_answer_was_lost`.

## After a lost link

Found by the third tester of the clients. The command had passed through the newest 20 while the page was away, so the page never saw it. After such a gap it now looks for an unanswered key among all that the console remembers, and keeps that command listed.

Test: `test_a_close_is_no_repeat_if_the_lost_one_left_the_newest_while_the_page_was_away`.

**A regression of that fix,** found by the tester of the tools' fixes. The page fetched all commands to find the one, which a slow link never finished, and its log stood still meanwhile.
It now asks for `GET /v1/commands?retry_key=`. The same test fails any long list.
