# A fifth reading: the checks that changed from `1cbcf2aa` to `519c0bdb`

This is a reading of the differences. Nothing was built or run, and no rule was taken out to see its test fail.
No test file was deleted, `tests/sim/limits.toml` is unchanged, and no seed changed. No changed test was left with no assertion.

## Weaker

| check | change | verdict | what could now pass |
| --- | --- | --- | --- |
| The guarantees: power cuts | Cards that lose all of a short boot need `go-on`. | A weaker promise, and no fix | The order stays paused. `short-boot-lost` keeps its row and its failing test. |
| The guarantees: unknown orders | Two new rows: MQTT messages with one `clock`, and a command that waits through a restart and a change of clock. | Weaker promises, by design | An older MQTT command wins, and **nobody is told**. In the second row the loser is told. |
| The guarantees: `go-on` | Two sides may work for minutes, and the old one halts in two more cases. | A weaker promise, by design | Minutes of two histories, if only paused units join them. |
| The drill, `moves_follow_the_log` | If either move is superseded, any "stop" may come second. | Weaker than [its reason](fold.md) | An old "stop" cuts short a later "sound". Nothing checks that the sound had ended. |
| The search's operator | It hands over confirmed orders again, also when nobody is revoked. | Weaker: a failing seed passes by this alone | A confirmed order is lost with a halted history until somebody repeats it. |
| `AnEmptiedUnitBringsTheMeshNoEventOfTheDrill` | The event is raised during the drill. | An easier input, by design | A stray console's later event is listed, as another test now demands. |
| The patient medium | Every Python test has it, unless marked `hasty_medium`. One is. | Less is covered | Bugs that show when the host holds a node up, and the medium gives it up. Stops and kills still count. |
| `eventually()`, and the audit's and drill's patience | The seconds must pass in the mesh too. | Weaker on the wall only | A product that slows mesh time. A standstill still fails. |
| `Handshake.ADeafNeighbour…` | 60 rounds, not 20. | A looser limit, and the fix's cost | Three times the echoes before the gap reaches 10 s. |

The drill's rule stays as it is. Its record has no end of a move, so a stricter rule could not be shown to hold in every interleaving.

## Found weaker, and looked at again

| check | what was found | verdict now |
| --- | --- | --- |
| The search, `check_answers` | `done` excused a superseded "close", whatever the gate did. | As strict: the gate must have moved for that command. |
| `RosterCheck` | The same, with no moves to compare. | As strict: the excuse is gone, and the check is that of `1cbcf2aa`. No story needed it. |
| The incident, `whoever_loses_is_told` | Any `failed` excused a superseded "close". | As strict under the new rule. `interrupted` needs a kill of that gate's `act`. `too old` needs an expiry, and no move unless the gate was emptied. No other reason counts. |
| `SimulatedHost::follow` | A lapsed, stamped keyed retry does not count as withdrawn. | As strict, with no change: the reading was wrong. In `1cbcf2aa`, `give_up` said `expired` only of a first try or a command with no key, so such a retry was `unsent` and not withdrawn then too. |

## As strict, or stricter

| check | change | verdict | what could now pass |
| --- | --- | --- | --- |
| The soak | All rules but three fail it, and it must settle. It has longer to do so. | Stricter | The three, none of which failed it before. No test always shows `expiry-unknown`. |
| Rival histories | No excuse for sides in pieces. All tickets are checked. | Stricter | Nothing. |
| `check_queues` | Only for a shared gate, but in more states. | Stricter there | Expiry behind another gate's command, which is the rule. |
| `check_moves`, `gates_move_in_the_order_of_the_log`, `ActModel` | The units' new rules. | As strict | A superseded "close" that no later "open" bars. |
| Stories and the audit that expected `expired` | `unsent`, if stamped. | As strict | Nothing. |
| Five tests of open bugs | They now demand the fixed behaviour. | Stricter | The stuck reader takes a minute. A lost journal still copies the log, which has its own failing test. |
| `test_plans.py` | The assertion on `if_quiet_since` went with its mechanism. `--finish` reaches more units. | As strict | Nothing: the moves are still exact. |
| `test_crew_race.py`, the incident's crews | Seizures name `after`, `settling` is not compared, and 3 runs in 4 are first tries, not 2. | As strict under the new rules | Consoles that differ on `settling`. |
| `test_warnings.py`, `test_target_sets.py` | The helper reads with `stale`, and `timeline` ends with 4. | As strict | A needless refusal, where only that helper reads. |
| The fuzzer of instructions | A safe action with no span may be read in spite of a fault. | As strict under the new rule | Only that. |
| `tools/*_rules.toml` | Rules follow the code that moved. One is renamed, and none is dropped. | Stricter | Not run. |
| The other rows of this round's pages | As their authors say. | As strict | Nothing found. |

[Three older bugs](bug-pages.md#with-none) still have no test, and `pipelined-close-expires` has a weaker one. Those losses came before these changes.
