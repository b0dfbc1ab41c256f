# Retries that outlive a console's disk

[The log now judges retries](log-judges-retries.md), and the search below is gone. The tag's width, the index and its life have changed since: see [bugs/retry-key-forgotten-early.md](bugs/retry-key-forgotten-early.md).

## The problem

Release 1.0.0 kept retry keys only on the console. Three stories broke it:

- A client retried at a console whose folder had been emptied, as the manual advises. One delivered command was called "expired", and another was delivered twice.
- A spare laptop ran a copy of a sleeping console's folder. A queued command was delivered twice, and one after "expired".
- A request waited for a gate while 4,100 other commands settled. Its command was forgotten, it got 404, and the retry doubled it.

## The design

Only the log outlives a disk, so the log must name the command. A throwaway model of three boots, with copies, wipes and damage, gave
the rules, and found no violation in 491,000 states. `tools/command_rules.toml` lists them as built.

| question | options | choice |
| --- | --- | --- |
| what travels | the key: up to 128 bytes. A counter: a wiped disk loses it. A hash | a hash, the tag |
| who drops a repeat | every node, as it delivers: each keeps every console's tags, and one that started late judges differently. The console, before it stamps | the console |
| when it must look | at every admission: a console back from a long cut would hold keyed commands through its whole refill. Only when its disk lacks the log's last command | the second |
| how it looks | a scan of its own. Or nothing new: the log already shows it each of its entries as that joins the prefix | the second, so a hole is one index |
| where found tags go | into the book, as commands: a search after damage would push recent tickets out of the history. An index apart | apart |

## How long a tag

The model indexed all of a console's last 4,096 tags, at 40 bits. A false match calls a command accepted and never sends it. For a client
that repeats one payload ten times a second under new keys, that design errs about once in 310 days, and at 30 bits once in 7 hours.

But the book knows its own commands by their whole keys. So the index takes only entries that the book cannot account for, and is emptied
after 4,096 further commands. A console with a sound disk then has no false match at any width. What is left is a chance for each lost disk:

| bits | bytes on air | worst case: 4,096 lost and 4,096 new commands, all with one payload |
| --- | --- | --- |
| 22 | 3 | certain |
| 30 | 4 | 1.6% |
| 46 | 6 | 2 in ten million |

Payloads that repeat are short, and short ones have room. So a payload under 180 bytes gets 46 bits, and a longer one 30. These figures are
arithmetic, not measurements.

## What the model did not cover

- **Order.** A first try may pass a command that waits for the search. "Close" could then pass "open", and the gate end up open. So no command passes
  one that shares a target with it.
- **Commands that 1.0.0 took** went out with no tag, so a search proves nothing about them. They stay in doubt.
- **A late start** closes the hole without a search. Such a console never says `unsent` of a keyed command.

## The price

A keyed command from a client that does not say `first_try` is no longer `expired` or `cancelled`, but `in_doubt` or `unsent`. The
same goes for any command after a restart. HTTP 410 for `unsent` would have suited old clients, but 410 promises that no node delivers it, and
the second story shows one that does. So it is 409, and exit code 4.

## The waiting request

Answering 504 from a remembered copy would have been true, but the retry that 504 invites would still have doubled the command. So the
history skips the commands that requests wait for, of which there are 448 at most.

## Checks

A property test plays 5,000 stories of three machines in each run. About one run in four failed on the first build, for two reasons:

- A copy that had queued an inherited command again treated it as its own at its next admission, though the original had sent it meanwhile, with no tag.
- Damage erased the record of the console's last command, as the model has it. But a surviving pending command could supply that again, and so vouch for
  records that were lost. Damage now opens the hole itself.

With those mended, 20,000 draws of 50 stories pass. The fault search, with retries forced on, passed seeds 1 to 2,500, and no longer excuses
a repeat from a copied console.

## What the audit found

Two answers were wrong on real processes. The property test had checked `expired` and `cancelled`, but neither `unsent` nor receipts.

**A sleeper trusted its old admission.** A console woke from a pause, during which a copy had delivered a command. It called the retry `unsent`, since it had
searched the log when it was admitted.

| option | why not, or why |
| --- | --- |
| doubt the admission after a jump of the clock | a console that was cut off sees no jump |
| wait for the next admission, or the next accepted command | the news of an admission can be old too, and there may be no next command |
| **wait until a stamp is stable that lies past this source's clock at the submit** | the voters have then counted this boot since, so no copy had taken its place. It costs no frame |

The price is time: in an idle mesh the answer stays `in_doubt` until the next pulse.

**A retry's targets were called spared.** An urgent command overtook a retry at a wiped console, and the receipts said `cancelled` of gates that had acted long ago. Such a
receipt is now `unknown` until the command is accepted. The record keeps `first_try`, so that a first try's `cancelled` does not go back after a restart.
