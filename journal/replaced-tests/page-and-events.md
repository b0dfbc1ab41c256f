# Tests replaced with the page's and the events' changes

| test | what became of it | what holds its promise |
| --- | --- | --- |
| `EventStory`: a console that hears it late gives it the same place; one that is cut off gives it no place before what it missed; the open bug of one that has yet to notice | Replaced, since no console places an event any more. | `EveryConsoleHasTheIndexThatItsUnitHadWhenItRaisedIt`, and the two tests of a cut in `test_roster_past.py`. |
| `test_roster_past.py`: three tests of an event's `name` | **The promise is changed:** `name` is the present one, and `former_name` the one that the unit knew. One lost its mark. | The same stories, which now check both. |
| `test_open_bugs_of_disks.py`: a console keeps an event that it listed while its card was full, and restarted alone | Replaced, as impossible: it could write nothing and hears nobody. | `test_past_events.py`: it says `saved` false, and has the event once another is back. `EventStory.AConsoleIsToldWhatItsCardDidNotTakeHoweverLongItStaysOff`. |
| `test_true_records.py`: a waiting event reaches a successor | It lost its mark, and got a case with another id. | Itself. |
| `test_moving_buttons.py`: three made-up clicks with no position; `test_changed_displays.py`: one on a retry | Replaced by real taps, since the page now judges a tap by its place. | The same four cases in `test_moving_buttons.py`. |
| `test_board.py`: a tap goes to the unit that has the name now | **The promise is changed:** such a tap is refused. | `test_a_page_that_has_missed_a_change_of_the_roster_opens_nothing`, which also checks that the page follows the rename. |
| `test_board.py`: the page's and the API's readers of words agree on eleven sentences | Both readers are gone. | The same test compares each button's count with the units that the console awaits. |
| `test_board.py`: 21 cases of a unit's condition, and the ages in the test of a report on its way | The console judges those now. | The C++ tests of a unit's condition. In the browser: every condition has a look, only a current `well` is good, and the banner's words. |
| `test_board.py`: "close" to a relay as `node 5` | It is refused now, so the text is "hello". | Itself. |
| `test_console_page.py`: "close gate 2" and "close 1" to units | Those are no commands now. The first has a colon. The second is "hold 1", since an urgent "close" no longer expires behind an older one. | Themselves. |
| `test_true_displays.py`: a zone's stop awaits a gate that has sounded | **The promise is changed:** the gate's kind says that it has a siren. | The same story with that kind. |
| `test_true_displays.py`: a siren is not wanted closed; a text that is too long | One reads the row in place of a deleted function, and the other has a colon. | Themselves. |
| `Wording.NamesEveryZoneForTheLogsFilter`'s open bug | A list still names only the zones that fit, and now says so. | `test_the_log_of_a_zone_has_a_command_whose_list_had_no_room_for_its_name`. |
| `RosterMeaning.ANewUnitTakesARetiredOnesName`'s open bug | Deleted. A console that knows of a retirement no longer sends that entry. | The refusals of a retired unit, by id and by name, in `test_later_holds.py` and `test_page_commands.py`. |
| `test_console_page.py`: clicks on Send, two boxes and a link | They are key presses now. The driver clicks within milliseconds of a redraw, which the page rightly takes for a slip. | Themselves. `test_moving_buttons.py` has a real tap on Send. |
| `test_timeline_rows.py`: "close 4" to a gate | It has a colon now. | Itself. |
| `test_cluster_up.py`: "close gate 7" and "open gate 7" | They have a colon now. | Itself. |
| `test_true_status.py`: a mistyped id is no unit | The command is refused now, and the test checks that too. | Itself. |
| `test_page_commands.py`: five refusals | It took the row of a command in flight for an answer, which failed on a busy machine. It now waits for the refusal itself. | Itself. |

`test_a_report_on_its_way_is_neither_well_nor_a_call_for_attention` failed once under sanitizers, since the page's own table was unread or late, which outranks a later start. It now judges the first banner with a fresh table. Nobody else has read this change.
