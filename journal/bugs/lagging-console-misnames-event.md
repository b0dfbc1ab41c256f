# A lagging console gave an event another unit's name

**Found by** the tester of [the fix before](late-event-has-anothers-name.md). That name then showed at every console.

**Cause.** The first console placed the event at the end of its own log, however old that was.

**Fix.** It gives a place only while it is in touch with the order, and none before the end of the unit's own log. Otherwise each console places the event once it is in touch itself. The timeline applies a change of name that lies between a note's log and its time.

**What the fix broke,** as its tester found. An event from before a rename in the same cut now has its unit's new name: `test_nor_a_new_one…` is expected to fail. A console that restarts out of reach has no mesh time to tell the two orders apart. The fix stays, since the new name leads a crew to the right unit, and the old one to another.

**Left.** A console that is cut off shows all units by the names that it knows. If it and the unit are both cut off, and it has yet to notice, the event keeps that name: `EventStory.OpenBugNorDoesOne…` is expected to fail.

**Tests.** `test_a_console_that_has_missed_an_exchange_of_names…` and `EventStory.AConsoleThatIsCutOff…`.
