# The last known wrong answers

**Problem.** After the two redesigns, seven wrong answers and losses were listed, two of them with no test. Each earlier one had got a rule of its own. The aim here was to find the rule that was wrong.

| wrong answer | the rule that was wrong | now |
| --- | --- | --- |
| A command with no key was logged twice across two histories. | An admission that shows an unknown command put only other boots' waiting commands in doubt. | Only what this boot has never stamped is surely in no log. |
| An urgent "open" that waited through the upgrade undid a later "close". | A former entry supersedes nothing, and nobody else looked. | The console reads the former entries since it took the command, and ends it `unsent` if another console's shares a target. |
| The inbox lost a late command with no topic, one that could not be read just then, or one with 32 later ones. | A cursor forgot each debt's topic, so "none" also meant "any". | The cursor carries a code of the topic. A debt makes room only for a later one of its topic. |
| A late starter dropped a timed "close" for a skipped "sound". | A request for a receipt named only an index. | It names the topic too. The search for a command's sequel went. |
| A "close" at a console that had booted out of reach lost to an "open" from before that boot. | A step of the clock voided every earlier start. | The clock that the boot began with is a lower bound, until the order has a break. |

## Options that lost

**For the doubled command,** the console could keep its void stamp, and find the entry by it. That would say `accepted` where it now says `in_doubt`. But a later boot can use that stamp again, for the same words, and the two would then be mixed up.

**For the upgrade** there were three ways.

| option | verdict |
| --- | --- |
| End every former command that has targets. | It removes a rule. But it also ends a queued urgent "close", which the last release promised to send, and which an outside script checks. |
| Let the judge take former entries for rivals. | An upgraded log has not filed them by unit, so each command would read back through them. Only the leftovers need that. |
| **Check at the console, before stamping** | 30 lines, in `migrate`. A retry is not covered, and was not before. |

**For the start after a step,** the first idea was to keep each step's size, and subtract them. The boot's first reading gives the same number with no list. It is false only if that clock was ahead of the order's, and the machine then stood. It can be ahead only across a break, which the ledger shows.

## What stays, and why

**A console that has yet to hear the mesh loses to what it missed while it was off,** and its sender is told. A minute off looks like a minute in which its clock stood, after it took the command.

**The same twin misleads a command's age,** the other way. There the product believes its own clock. To doubt it would make every gate refuse an "open" from a console's first moments, or from a truck that is driving in. An upper bound that counts the step would need a second wait in each entry, and a third kind of expiry.

**A "close" that is stamped just after the machine's clock has stood** is dated too early. That is not impossible to mend, and it is not mended. The console would have to open a frame that was sent after the command came, before each stamp. In an idle mesh that takes a probe and its answer, for every urgent command, with exceptions for a lone console and for one whose only way is an IP link. Nothing later helps: no span ends after its stamp, and a stamp cannot be taken back without a cut.

## One caller in place of two

An emptied unit can take a forgotten card's key. `KeyCaller` found that out by calls of its own, with a guard against replays by mesh time. A history call already has a challenge, the asker's key and whether the order works. So a node whose order stands now asks about such a key as it does about another history, and `KeyCaller` is gone. It saved about 110 lines, and not the 200 that we had guessed, since the key call stays for `KeyAnswerer`.

A label alone now gets no quick tries, since it may be another mesh's. Beside a stranger, six units had called 64 times in three minutes, for a limit of 60.

## What had not been traced

| sign | cause |
| --- | --- |
| The search's seed 4102002684 stopped. | Its fifth voter was a gate that started at the present, and the search had not counted that as a wipe. |
| The search said that a gate had "skipped unasked". | It had asked. The check was wrong. |
| The soak's `dropped_without_cause`, `receipt_never_came` and `everyone_catches_up` | None broke in eight soaks on a loaded machine, so no cause is proved. The guess of `1ce14f38` fits the sums: 0.5 s of allowance and 0.5 s of lag passed a slack of 0.8 s. |
| The testers' scripts for commands: 12 of 72 fail. | Each meets a stated limit: two givers within a moment, a retry under the user's own key or with targets spelled differently, a console that has yet to hear the mesh, and a final command on no disk. Two are of histories, and expect what is now refused or was mended apart. |
| The script that closes a gate after the upgrade never ended. | Its mesh had six voters, of which none may be absent after a power cut. With seven it passes: `act` refuses the old "open" for its unknown age. The run also showed that the store's new tail took each old folder for damaged, which is mended. |

Twenty runs of the testers' scripts for histories ended with no loss and no doubled command in those that audit the log.

## The search, on fresh seeds

| build | traits | seeds | failed |
| --- | --- | --- | --- |
| `b68dc9ea` | `go_on`; with `revocations`; with `givers` | 700, 700 and 600 | 0 |
| `b68dc9ea` | `givers`; drawn | 600 and 600 | 2, both "skipped unasked" |
| with these mends | `go_on`; with `givers` | 40 and 87 | 0 |

So histories have had about 4,500 of their 20,000 seeds, and commands about 16,000. Few ran on the mended build.

**The faithful remedy found a stop, at seed 46.** One unit went on alone after changes of key, and its five neighbours were emptied. They asked it for notices that they could not keep without a view. Those go before a checkpoint, and took all its slots for an hour. A node now answers no inventory from two views back while it owes a checkpoint. With that rule at that node alone, the same run passes. Ten small scenes did not bring the stop about, and the rule itself sends seed 46 another way. [A test of repair alone](strict-search.md#two-rules-that-had-no-test) now holds it.

## Each format is stated once

Most of the services' lines were pairs: a writer, and a reader that had to mirror it. `two_way.h` has calls that write a field to a `BitWriter` and fill it from a `BitReader`, so one function is both. No byte changed: the old and the new code took the same of 1.5 million drawn inputs, and wrote them back alike. Where a reader must look ahead, as in a list of targets, the pair stays. The transport's formats were left alone.
