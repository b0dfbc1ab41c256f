# One bad hand-off ended its console

**Found by** the tester of commands: five seconds after `send take --subject " "`, with a condition past the log's end, the node ended with code 2.

**Cause.** Only a request's first step turned an `InputError` into an answer. This hand-off waited for the log on a timer, and read its subject from there, so the error reached the node's loop.

**Fix.** `refusing_bad_input` answers 400. It wraps the first step, each reading of a subject's holders, and all that an exchange runs after a delay or after a part of a stream. The node's own tasks stay unwrapped, since an error there may mean an unreadable record. Their input is checked before they are queued.

**Test.** `test_a_blank_subject_is_refused_though_its_hand_off_has_waited_for_the_log`.
