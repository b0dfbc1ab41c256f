# What a unit should be doing

## The problem

What holds at a unit was worked out in `act`, the table of units, `new-incident` and the runs, and they disagreed about call-offs, starts and superseded commands. A crew's plain day gave 21 wrong answers. In a model of three consoles, a gate and a siren, the rules of 4.0.0 broke a property in about 2,400 of 10,000 histories.

## The choice

One pure function, `fold` in `daemon/words`, takes a unit's commands of one topic, each with its worth and its start. It gives the wanted one, those that wait and those that sound. `act` keeps its rules for what a command is worth by itself, and for when to move.

| question | options | chosen, and why |
| --- | --- | --- |
| Who saves a "close" from a winner that is not obeyed? | The core passes over timed and expired winners. Or the unit decides. | The unit. The first left 14 of 10,000 of the model's histories broken, since only the target can judge a MAC, an action or an expiry. |
| How does `act` know that a later move was made, once that command has left its list? | Read the inbox again. Or save the spans of the last moves. | The spans. Reading again costs the whole incident, with proofs, for each superseded command. |
| What is the sender told? | No `cancelled` for a safe action. Or `cancelled` until the unit says otherwise. | The second. A unit with its own program never answers a superseded command, and its sender would wait for good. |
| How does the console's core know which receipts to ask for? | Ask for all that are cancelled. A new field. Or look for "open" and "sound" in the text. | The last, as `may_be_safe`. `act` uses the same test, so no unit acts where its sender was told that it would not. |

## What it costs

- A superseded safe command costs each target a report, and a flood if it gives a reason. Where a unit's own program ignores it, the console asks as it does for any command that nobody reports.
- `act`'s file grows by its sounds, its last 16 moves and its last 64 call-offs. A step that is logged more than 64 call-offs after its own is carried out if it is safe.
- A wait for `confirmed` on a superseded safe command lasts up to 10 s longer where no unit answers it.
- A console keeps up to 12 recent commands of each unit and topic, and all that wait, where it kept one index.
- An old unsafe command reaches a unit's own program only once the node's refill has ended.

## What the seeded test found

`CrewsModel` plays the model's histories against `act` itself, with cuts, restarts, reboots and swaps. Its first run showed a call-off that failed as "superseded" when a later "stop" had done its work, so a run could never read `called off`.

Of nearly 6,000 seeds, six more failed, all since the test lacked the manual's rule that a new unit takes a timed safe command to have come in time. It has no zones, late proofs, changes of history, wide spans or crew's routes. The fault search has those but the last, and found [two faults of order](bugs/superseded-close-out-of-order.md). The tests of `act` fail without each of the rules in `tools/act_rules.toml` that this change added or moved.
