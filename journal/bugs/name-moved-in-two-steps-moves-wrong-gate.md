# A name that moved in two steps moved the wrong gate

The tester of the operator's tools freed "east-gate" in one run of `--rename`, and gave it to another unit in a second. A console with the first roster
had no alarm, and closed the wrong gate.

**Cause.** The revision rose only for a change that misled a console with the *last* roster. And an outdated console still took names.

**Fix.** `Directory::revise_from` counts every change of a zone, and every name that is given up or shared. Names have a revision of their own, and a console
that has heard of a later one refuses names. With one revision for both, each change of a zone would have taken names from every console in the field.

**Cost.** Such a console needs ids until it has its bundle.

**Still open.** A console that has heard no unit with a later bundle takes the name. No fix is possible: neither it nor the name's old holder has been told anything.

**Test.** `test_a_console_refuses_a_name_that_may_have_moved`. `ZoneStory.OpenBugAConsoleRefusesANameThatHasMovedToAUnitThatItHasNotHeard` is expected to fail.
