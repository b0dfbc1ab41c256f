# Tests replaced for what passes between histories

| test | change | what holds its promise now |
| --- | --- | --- |
| `test_go_on_keeps_a_swap_that_was_made_with_no_console` | It was an open bug, and asked `go-on` to keep the swap untold. That cannot be known. It now plays the swap and its twin, and expects a refusal in both. | Itself. With `--swapped` it asks for the same enrolments as before, and that the old unit confirms nothing. |
| `test_abandoning_the_trucks_history_in_the_mesh_loses_nothing_there` | Deleted, since the promise was false on a wide field, and the tool now refuses. | `test_the_working_side_raises_an_alarm_and_abandons_nothing`, and `test_a_gate_that_went_on_alone_comes_back_by_itself_and_confirms`. |
| Two checks of the words with which `--abandon-mesh` refuses | New words. Both are still refusals. | Themselves. |
| `BesideAStrayConsole.AMeshThatHasGoneOnListsNoEventOfTheDrill` | Its "drill" event was raised a minute after the stray had met the mesh and halted, so it was a true event of a halted unit. One is now raised in the drill, and must not be listed. The later one must be. | Itself. |
| `HistoryCall.TheLongestFitsAFrame…` | A call now takes as many answers as fit. So it checks the longest question, and the longest single answer. | Itself. |
| `test_a_swapped_gate_gets_its_zones_close_from_before_the_upgrade` | It was an open bug that no unit can mend. It now expects `unknown`. | Itself, and the test of `newest_off_roster` before it. |
| `NeedlessGoOn.TheRelaysHalt…`, twice | The relays had delivered nothing else, so they now come back by themselves. The stories expect that, with no alarm, and the first also that the mesh never pauses. | Themselves, as `TheRelaysComeBack…`. `Meeting.ATruckThatWentOn…` still show a side that stays halted. |
| `NeedlessGoOn.AnOrderInTheMeshThatAbandonsTheirHistoryBringsTheRelaysBack` | Deleted with that order. | The two above. |
| `GivenUpHistory::expect_in_the_mesh`, `GivenUpKey::expect_survivors_on` | The sound units may now have one alarm, that a halted unit is in range, as the guarantees promise. Any other still fails. | Itself. |
| `LapsedGoOnStory.ASwappedConsoleDoesNotJoinThatRelay…` | The relay's history now begins with a record that the mesh lacks, so that it stays halted, as the scene needs. | Itself. |
| `BesideAStrayConsole.AnUnusedMeshDoesNotFollowOneThatWentOnAlone` | The stray had delivered nothing else, so it now joins the mesh in place of staying halted. | Itself. The mesh is now watched all the while. |
| `test_the_census_gets_only_what_is_left_of_the_timeout` | It read the timeout of a request that `revoke` no longer makes. Half the time now passes before a census that never ends, and the whole run must end on time. | Itself. |

## Gaps

There were three: the search's last remedy was not one that an operator can give, an IP greeting was charged too little, and no story played a drill's waiting event. They have been [closed](truth.md).
