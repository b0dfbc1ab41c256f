# One event became five at a unit whose card failed

**Found by** the tester of the clients, whose program posted again at each 503.

**Cause.** The unit sent each event that it refused.

**Fix.** It answers 200 once a console has saved the event. If none has in 5 s, the refusal has its id, and the next post of that text takes its place. So there are never fewer events than posts that succeeded.

**Test.** `test_the_repeat_of_a_refused_post_is_the_same_event`, and the one before it.

**What the tester of the fix found.** A refusal stood for any later post while its event waited, and swallowed a new alarm. It stands for 10 s.
