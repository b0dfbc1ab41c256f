# A later command hides a failed "close"

**Found by** the tester of the page and the tools. "light on" turned the banner green, and a zone's "sound" took FAILED off TAK.

**Cause.** The table keeps one last command for each unit, whatever its topic and whomever it is meant for.

**Fix.** The table gives each unit's [wanted command](../wanted-command.md), and the page, TAK and `emberline nodes` go by that.

**Test.** `test_no_later_command_but_a_position_hides_a_gates_failed_close`.

**What the tester of the fix found.** "boom close" passed for another topic's, and "siren sound" for the gate's own. The unit's state now tells the first.
A single word of another topic, such as "on", hid a failure too, and anything hid a failed "sound". A word is now a gate's own only if its state gives that position, and no other topic's command hides a siren's failure: `test_nor_does_a_single_word…`.
That first kept failures which "half" or "wail" had cured. Where the state cannot tell, only "on" and "off" now count as another topic's: `test_but_an_action_of_the_units_own…`.
