# A later command hides a failed "close"

**Found by** the tester of the page and the tools. "light on" turned the banner green, and a zone's "sound" took FAILED off TAK.

**Cause,** as read. The table keeps one last command for each unit, whatever its topic and whomever it is meant for.

**Open.** No fix has been tried. `test_open_bugs_of_displays.py` shows it.
