# Checks that changed with the units' rules

| check | change | why it is as strict |
| --- | --- | --- |
| the drill, `moves_follow_the_log` | A pair of moves with a superseded command is ordered by spans, and not by indexes. A "stop" may follow a later "sound" that has ended. | It now also fails for any unsafe move of a superseded command, which it never checked. |
| the incident, `gates_move_in_the_order_of_the_log` | A superseded "close" may move a gate. | It must not follow, or be followed by, a move in the wrong order of spans. A superseded "open" still may not. |
| the incident, `whoever_loses_is_told`; the search, `check_answers` | A gate that has reported a superseded "close" is not among the losers. | Such a report is [held against the gate's moves](fifth-reading.md#found-weaker-and-looked-at-again). |
| the search, `check_moves` | A superseded "close" may be obeyed. | Only if no later "open" has been. |
| `ActModel` | At a siren, a "sound" of the former unit no longer ends an earlier "stop". | That is the new rule, and the test still demands the exact moves. |
| `SwappedGate.AnswersACommandThatOnlyWaited…` | It now swaps the unit. | It kept `act`'s file, which is the case of an emptied unit, and that now answers both commands. |
| `test_the_preview_lists_what_stands_and_sends_nothing` | A gate with a timed "open" is also listed under the "close" that holds until then. | It still demands the exact list. |
| `Program.ThatIsAskedGivesItsFirstLine…` | A sensor that prints without end gets 1 s. | It now runs out of time, where its write failed, and still gives no position. |
| `test_running_it_again_or_sending_its_record_again_ends_nothing` | A repeat ends with 0 before the new incident's first command, and with 1 after it. | It tries both, and still demands that neither begins an incident. |
| `ActModel`, again | A timed "stop" runs if a boot has ended the later "sound" before its start. | It still demands the exact moves. |
| `test_a_failure_stays_until_the_next_command_of_its_own_topic` | It posts the whole unit's state just before the report, and not with it. | A report's state is now its own topic's. Every assertion stays. |
