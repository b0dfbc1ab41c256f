# A stopped console's logbook silenced the timeline's warning

The tester of the connectors made a timeline from a cut-off console and one that had been switched off. It lacked three confirmed commands, and ended with 0.

**Cause.** A stopped node never counted as lagging, and one source that did not lag vouched for the end.

**Fix.** A stopped console's logbook lists the mesh's consoles, and vouches for the end only beside those of them all. A plain export vouches for nothing. Logbooks that 4.0.0 wrote do not say that they were of a stopped node, and are read as before.

**Tests.** `test_a_stopped_consoles_logbook_shows_the_end_only_beside_those_of_all_others`.
