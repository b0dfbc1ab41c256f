# A distant broker held an event for minutes

**Found by** the tester of the clients, at 300 ms each way and 20 commands a second.

**Cause.** Events and answers shared one queue with the log and every change.

**Fix.** The log, changes and urgent commands' changes wait in three backlogs, which take turns to keep 64 messages unanswered. All else goes at once. No change is dropped.

**Test.** `test_an_event_and_urgent_answers_pass_a_backlog`.
