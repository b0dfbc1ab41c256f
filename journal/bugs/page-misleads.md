# The page misled

**Found by** the tester of the page.

| how it showed | cause | fix |
| --- | --- | --- |
| A unit's state contradicted its confirmed command. | The state was older, and its age was not shown. | It is shown. |
| An expired command blamed the recovery, and not the cut. | The last pause overwrote the others. | A cut outranks other pauses. |
| A command with no target was as green as a confirmed one, and the form's example was such a command. | One tone served both. | Green is only for `confirmed`. The row says that none will confirm it, and a "To" that names nobody is refused. |
| On a phone the banner scrolled away, and after a sign-off it stayed green. | | It sticks to the top, and turns amber. |
| Runs of spaces showed as one. | | They are kept. |

**Tests.** `test_green_is_only_for_what_is_confirmed_and_the_banner_stays_in_sight`, `test_an_expired_command_gives_the_cut_as_its_reason_and_not_the_recovery`, and `test_a_zone_a_failure_and_a_silent_unit_show_in_the_list_and_the_table`.
