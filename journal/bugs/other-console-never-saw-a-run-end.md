# Another console showed a finished run as running, for good

The testers of the page and of a crew's jobs both found it. Once the units had had a later command, a second console read "no word" for steps that were done. A swapped console did so for its own run. And where the sender was gone, the page listed its "open" as this console's newest success.

**Cause.** A census tells only of each unit's last commands. A console asked the units only if the sender was gone and had another id, and did so by a retry, which made a ticket.

**Fix.** Any console asks for the outcomes that it shows, by the desk's rationed requests and with no ticket. [The design](../watched-outcomes.md) has the cost. In a run's table, a unit's report outranks "overtaken".

**Tests.** `test_any_console_asks_for_the_outcomes_that_it_shows_and_makes_no_command_for_that`, `test_a_console_whose_sender_has_burnt_shows_no_step_as_its_own_command` and `WatcherStory.*`.
