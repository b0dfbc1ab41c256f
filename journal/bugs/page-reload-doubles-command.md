# A reload of the page made a second command

**Found by** the tester of the page. After "No answer" and a reload, the same command made a second entry.

**Cause.** The retry key lived in a variable.

**Fix.** It is put in the tab's storage before the request goes. The page also looks for that key among the console's commands, and says when it finds it.

**Test.** `test_a_repeat_after_a_reload_makes_no_second_command_and_says_so`.
