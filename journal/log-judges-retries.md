# The log judges retries

## The problem

Release 2.0.0 let [each console search the log](retries.md) for its own keys. On real processes, "open", an urgent "close", and the first retried at another console reopened the gate.
The search also needed rules on clocks and leaps to let a fresh command pass it, and a Bloom filter of cancelled keys that could drop a new one.

## The design

An entry's tag hashes its key, its words as typed and, unless the key is a UUID, its console. Every node keeps an index of tags, and calls a later entry with the same tag and words a `repeat`.
A console still looks in its log first, but only to spare the air.

| question | options | choice |
| --- | --- | --- |
| how old entries keep their verdicts, since two consoles may both have used the key "1" | a marker entry, which a late node lacks. A new form of body | the form. It uses flags that no release set together, and a padding bit |
| forged entries | check each proof as it is judged, which is a signature at every node. Check the earlier entry only when tags match | the second |
| a first try with MACs, which only its targets can check | count it. Or count it only if it names every target of the later one | the second, since a forger could copy a tag onto other targets. Entries that cancel keys, and remainders, are always signed |
| over 64 cancelled keys | lists after the urgent entry: a disk that is lost in between lets their retries through. Lists before it, which it names | before. The urgent command then waits for one message of five frames for each 175 keys |
| a cancelled key on the air | its tag: a short one would match one of 8,192 listed keys once in 130,000 commands. A hash of tag and payload | the hash |
| how long a key holds | 72 hours of mesh time, which steps. A number of entries | 8,000,000 entries |
| subjects whose codes clash | longer codes. Follow the links and compare texts | texts, for entries with a new tag. So a condition on a subject always has one |

## The tag's width

600 nodes in the simulator, 30 commands a second at the peak. Seed 501 served to choose. Each cell is p99 in seconds, and cost.

| tag | `size220-peak` | `peak`, about 200 bytes |
| --- | --- | --- |
| release 2.0.0: 30 bits in 4 bytes | 3.32, 0.441 | 3.61, 0.488 |
| always 30 bits, in 5 bytes | 3.65, 0.435 | 3.46, 0.484 |
| always 46 bits, in 7 bytes, with a body of 227 allowed | 6.89, 0.483 | 3.59, 0.491 |
| **46 bits unless the body would pass 225** | 3.65, 0.435 | 3.59, 0.491 |

The two losers were one-line changes to `Packer::fit_tag` and `weakest_proof`. On the fresh seeds 611 to 613, against the release, the worst seed and the mean were:

| scenario | p99, release | p99, now | cost, release | cost, now |
| --- | --- | --- | --- | --- |
| `size220-peak` | 3.81 (3.61) | 3.90 (3.66) | 0.480 (0.469) | 0.491 (0.471) |
| `peak` | 3.96 (3.61) | 3.69 (3.47) | 0.484 (0.481) | 0.484 (0.476) |
| `short-sizes` | 2.99 (2.53) | 2.66 (2.38) | 0.520 (0.518) | 0.520 (0.518) |

That build was `b8d0765d` and a little, so it also had the changes to strays and receipts. Both builds miss the target of 3.5 s at `peak`.

A thousand equal payloads with short tags still risk one false match at 0.05%. Those are broadcasts of 219 to 221 bytes, and the last two sizes that fit a frame with targets.

The index was timed alone, three times, with the 2.6 million keys of 72 hours at ten a second: 3.4 µs to add one, 9.5 to 10.9 µs to look one up, and 0.23 to 0.25 s to load.
It takes 21 MB on disk, as much in memory, and as much again in the store's copy of the records. 76 of 100,000 look-ups read an entry in vain.

## What failed

- **Deleting `first_try`** (`b8d0765d`, `52f6791d`). Without it every ticket must speak for its own try. A retry that timed out at an emptied console then read `expired`, with its first try in the log, and a client would send it again under a new key. Every urgent command had to await its verdict before it cancelled. Only the client knows that a key is new, so the word came back as a hint. The log ignores it.
- **"A repeat cancels nothing", taken literally.** An urgent "close" waits at a cut-off console with an older "open", and its retry lands from another console. The original is then the repeat, and the "open" would follow it. So a console spares older commands only if the logged try was surely submitted before its own.
- **Dropping the hole that damage opens.** A trial in which a card lost a page's write then showed accepted commands with no key as `unsent`. The rule is back, with a test. So is the record of what a console knew as it skipped the log, without which it stays in doubt for ever.
- **Counting a listed key as seen, whatever follows.** That drops what is left of a command that lost only some targets. A flag in its tag now spares it.
- **Letting 221 bytes take a second frame,** for the fifth byte. Its load story then had a p99 of 10.5 s, for a limit of 5. A body with a short tag may now have 226 bytes, and the story passes.
- **Cancelling a zone's command that cannot leave out all the units that passed it.** Nine urgent commands to other units then dropped it. It now goes, and is overridden if its zone gains a member.
- **Calling a retry `unknown` whenever a name had moved and the first try had MACs.** It was sent again each time. That verdict is now only for two tries on their way at once. A forger's copy can still pass for the first try of a command by name from a console that lacks part of the log, once the roster has changed.
- The estimate was 550 fewer lines. The console, command and log folders grew by about 400, the split of the queue included.

## Keys from before an upgrade

With the search gone, a new disk sent the retry of a 2.0.0 command before it had that entry. The log does not match the two kinds of tag, so it acted twice.

| option | verdict |
| --- | --- |
| the retry carries its former tags, and the log judges | not built. It takes up to three more tags, and relays have no index of what they judged before the upgrade |
| every new disk waits for its log | not built. It brings the search's wait back to meshes that have no such entry |
| tell by the console's last command, which its admission names | unsound. A new command may have followed the old one |
| **wait only where such entries can be** | chosen. `View::founding` is 0 in a mesh founded before format 4, and a console has the view when it is admitted. In any other mesh only inherited entries can be old |

It costs no byte. In an upgraded mesh a key without `first_try` waits for the refill, as in 2.0.0, and later commands to its targets wait behind it. The wait could end at the first entry with a new tag, which was not built.
A disk that started at the present never gets those entries. It used to send its keys, since holding them would stop them for good. It now says `in_doubt`, as does a disk that finds [an entry of the first release](bugs/first-release-key-doubles-on-new-disk.md) with the same words.
The doubt ends when the first entry that it kept is surely 72 hours old, which is as long as 2.0.0 kept a key. Nothing in the log dates the upgrade, so a mesh that was upgraded long ago pays that too, as does any successor. `first_try` passes at once.
A disk that knew its entries as it gave them up had the same fault, since its search passed over them. It now doubts just the keys that its index has there.

`test_former_keys.py` shows it on real processes: without the wait, entry 36 of a 2.0.0 mesh went again as entry 115. The test's first form, with a short log and every node starting at once, passed without the cure too.

## Two tries that cross a rename

Each has a MAC for its own target alone, so the second's target cannot check the first. The second read `unknown`, lest a forger's copy to other targets pass for the first try.
But two true tries differ in their targets only if a name moved between their rosters, and then the one with the older roster is stale at its own index. Every node can see that.

| option | verdict |
| --- | --- |
| always `repeat` | a forger's unit could confirm any command by name |
| the second counts if the first is overridden | one key would have two fates, and a third try would be told the first's |
| **`repeat` if either names a unit that had lost its name or retired** | chosen. It costs no byte. Only a forged copy, or a node that lacks the record, still gives `unknown` |

A forger can still make a command read `overridden`, by a copy with a stale name. Nobody acts on either, as before.

## An "open" that followed a "close" from a lost disk

Seed 53008176 of the fault search, at `f9a8c1f7`:

| second | event |
| --- | --- |
| 1.4 | console 1 takes the command, and loses power before it has saved it |
| 1.5 | it is retried at console 4, and stamped. The order waits for console 1 |
| 4.9 | console 4 stamps an urgent command to the same unit |
| 5.2 | console 4 is wiped. Both stamps become void |
| 6.8 | the urgent one is retried at the empty console 4, and becomes entry 24 |
| 10.6 | the older one is retried at console 1, and becomes entry 48 |
| 56.5 | an old copy of console 4's disk finds entry 48 for its ticket, so the checker takes that for console 4's |

The disk that sent entry 24 never had the older command, and nothing in the log names it. Consoles 1 and 4 hold what they would if the try at 1.5 s had been lost on its way, and then entry 48 must be sent.
Void stamps that a neighbour overheard are no cure, since a cut-off console has none. A client that dates its retries could do better, and `if_quiet_since` is that date. So this is a row of the fault model, and `CountermandStory` shows both it and the remedy.

The checker was wrong. The first guess, to skip any older entry of another console, would also have passed a retry that an urgent entry failed to name.
It now excuses an older command only if the simulator saw it given up, or its record lost with a disk, before the urgent try that made the entry. Another submission must also have made the older entry, where any retry at all used to do.
With keyed urgent commands made to cancel nothing, it fails 7 of 300 seeds.

## An urgent command's lists stay before it

Sending them after it, as 2.0.0 did, would end its wait. But 2.0.0 covered the gap with a Bloom filter that could drop a new command. Without that, a disk lost in the gap lets a cancelled "open" be retried after the "close": the `RetryAfterBacklog` tests lose it just there.
A safe cure needs the entry to say that lists follow, and a verdict for keyed commands to its targets until they have come. That changes the body and every node's judge, and was not tried.

## A node that starts between two tries

A node that started at the present went by one bit: the console had read its whole log. If it started between two tries that were both on their way, it called the second `applies`, and so could open a gate after a "close" that it had skipped.

| option | verdict |
| --- | --- |
| the console withholds the bit if it holds a message with that tag (2c902f5d) | it cannot see a try that has yet to reach it. Removed |
| the bit also means that the console's commit point is under W old | an idle mesh's is up to 90 s old, so a new gate would refuse every keyed "close" for two minutes |
| the low bits of the console's tip | they wrap, and nothing bounds a console's lag |
| **the entry says how old that commit point was** | the late node compares it with the stamp at which it started. It takes about 13 bits. A command of 180 bytes or more, or one that others wait beside, leaves it out while it is under 10 s, so one that is sent within 10 s of such a start may read `unknown` there |

## What is left

- A console that lacks part of the log cannot set that bit for a UUID, and such a node says `unknown`.
- Only its own console finds a tag of an earlier release.
