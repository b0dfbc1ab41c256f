# Three kinds of roster made a command miss its unit

Leads of the testers'. A unit called "Node 4" took the commands for nameless unit 4, which is shown so. A column `Name` silently won over `Unit name`. A column `zone 2` was ignored.

**Cause.** `provision` saw no ambiguity in them.

**Fix.** It refuses each. A unit keeps such a name if it has it already.

**Cost.** A roster with such columns must be edited before its next use.

**Test.** `test_a_roster_by_which_a_command_would_miss_its_unit_is_refused`.
