# A second reading of the tests replaced with the rule for commands

This is a model's reading of `65145115` against `0cad908a`. It wrote none of those changes. It built and ran nothing, so every finding comes from the text alone.

## Weaker than the promise

| | check | what gets through | how to narrow it |
| --- | --- | --- | --- |
| 1 | `tests/soak/check.py`, **not listed** | It was never changed. It reads `cancelled_by` from every answer, and no answer has that now, so it should crash and judge nothing. It also forbids an older entry after an urgent one, and takes a superseded target for a lost one. | Port it to `superseded_at`, and run both seeds of `test_seeds.py`. |
| 2 | `DiskStory.NoCommandOfARolledBackConsole...` | The old scene is gone: the "close" now always reaches the log. Its page says that otherwise the old "open" is sent. No break allows that, and `docs/operators/commands.md` still says "From an old disk it sends none". | Play the old scene again, and expect no move. If it fails, fix the console, or list a break and correct the manual. |
| 3 | The audit's "only what may be later supersedes" | A boot or fault at the console within 60 s excuses a loss. The first boot counts, and a run's load lasts 26 s by default. So in such a run any earlier urgent entry that stands excuses any loss. | Excuse only a fault, or a later boot, between the console's having the rival and the entry's stamping. |
| 4 | The drill's "a command loses only to one that may be later" | Any command of that scene and topic from another console excuses a loss, however old, and even if it is later in the log. | Ask that the rival has a lower index, and that its stamp is not over 16 ticks before the loser's start. Bound that start by `given_ms` where no fault lay between. |
| 5 | The drill's "no older command follows a later one" | An older urgent command of another console may win anywhere in its scene. The rule allows that only in doubt. The old check did not cover two consoles at all. | Record the spans, and excuse only those within 16 ticks. |
| 6 | The audit's "whoever loses is told" | An answer with `superseded_at` null and no cancelled receipt is never judged. A 200 for `wait=accepted` is held only against its own receipts. So a console that never tells passes. | Hold each such 200, and each command's last answer, against the log. Excuse null only where that console's entry says `may_be_superseded`. |
| 7 | The simulator's "a live command is never called expired" | Its page says "urgent" and "restarted". The code asks neither: any entry with a topic, no time left and an unknown wait is excused. | Ask that its console has booted since the first try, or that its clock has stood. |
| 8 | `RosterCheck`, "a console awaits the receipts...", **not listed** | It now passes over every entry whose verdict is not `applies`. The page names only `forged`. | For the others, ask as before that it awaits the entry's targets. |
| 9 | The simulator's "has delivered all", and the application's cursor at boot | Both take the node's own `first_index` as proof of a late start. The older check of skipped entries does so too. A node that wrongly raises it passes. | Let the host note `start_at_present`, and demand `first_index` 1 of all others. |
| 10 | The audit's "only a caught up node answers" | A status with `disk_failing` is dropped even if that boot has never caught up. Such a node may then answer early, unseen. | Drop it only after that boot's first `caught_up`. |

## Changed promises that the design's breaks do not name

The changelog has each of these, and the new tests are exact. They need approval, not a narrower test.

- A swapped siren runs no inherited `stop`. The break says that a new unit takes the safe action.
- A stopped event is `done`, and no longer fails as "stopped".
- A retired or unknown target is refused.
- `caught_up` goes back to false on a failing card.

`OpenBug.ACloseAtAMachineWhoseClockHasJustStood...` is new. In it an older "open" undoes a later "close" and nobody is told, which breaks the rule's main promise.

The audit's senders give no `giver` or `given`. On real processes under random faults, only the drill tries tokens.

## Follows from the approved rule or a break

- No state `cancelled`: in the audit, `Agreement`, `Watch`, `CommandStory`, `ZoneStory`, `test_api.py`, `test_true_answers.py` and `test_shift_change.py`.
- The audit's "urgent is not followed by older" excuses a retry with no token at another console, and an urgent command that does not stand.
- The audit's ages count from when the console was last heard. Plain requests span a freeze in `test_stalled_requests.py`.
- A signature up to 115 bytes, a MAC up to 214, and a pack 8 longer: the entry has grown.
- Retries from 2.0.0, and of forgotten endings, are given up.
- Sentences are refused, `act` takes one topic, and a new gate takes no "open".
- A refused "open" bars no "close".
- A passed command's bystander may say `unknown`. `test_openapi.py` excuses exactly two old fields.

## As strict, or stricter

- The audit's "only what was sent", "accepted is never lost", "accepted has its place", "only a retry is a repeat" and "nothing is dropped without cause" lose their excuses for cancelling.
- The drill's "a command reaches whom it names" and "an urgent close is logged".
- The search's retrying clients lose the excuse of yielding. The new excuse for `unknown` needs a swapped reader or a voided sender.
- `CountermandStory`, `CommandQueueProperty` and the bridge's tests.
- The changed timing in `test_gate.py` and `test_bridge.py` only restores each test's scene.
- `SpanCheck` and the search's givers are new, and judge by true time.

## Not read

- The bodies of the deleted console tests, of `retry_test`, `zone_test`, `passing_on_test` and `bystanders_test`, and of their successors `standing_test`, `giving_test`, `test_late_commands.py` and `test_later_holds.py`. So it is not checked that each successor holds what its page says.
- `act`'s tests of topics, lost history and the state folder.
- `test_moving_buttons.py`, the events' tests, the fuzzers and the rules for mutants.
- Whatever concerns histories, incidents, swaps and luck, including `Agreement::stand_down` and `saved_copies`.

## What was done about the weaker checks

By the owner of the rule, who wrote none of this reading.

| | now |
| --- | --- |
| 1, 3 to 6, 10 | Narrowed in `809822b9`, as proposed. Row 4 does not bound the start by `given_ms`. |
| 2 | The old scene is played again, with `act`'s own logic, and no gate moves: `DiskStory.NoGateOpensForARolledBackConsole...`. The entry is still sent. The guarantees say why, and the changelog has the break. |
| 7 | The console must have booted, or its clock stood, since the first try. The command must be urgent, or have a key and no token. |
| 8 | Only `forged` is passed over. |
| 9 | In the fault search, only the one gate that its givers may start late can have a first index above 1. The stories still take a node's word. |
