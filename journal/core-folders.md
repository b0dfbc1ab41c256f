# One order for the core's folders

## The problem

`service` and each of `time`, `wire` and `transport` included each other, as did `time` and `replica`. Inside `service`, `command`, `admin`, `roster`, `proof`, `read` and `console` were one circle. `replica/order` had 91 files. The test of layers checked a few pairs, and none of these. So nothing told a newcomer where a rule goes.

## What the circles were

A list of every include between two folders showed that the circles were made of few files, and that those were types and codecs:

| what was shared | who needed it from below | where it went |
| --- | --- | --- |
| `crypto` | `wire`, `ip` | `port`, beside the keys' types |
| `rate_estimator` | `service/receipt` | `base` |
| the clocks' names and ledger | `replica` | `clock`, which is new |
| `message`, `watermarks`, the feeds | `wire`, `coding`, `link` | the top of `replica` |
| `entry`, the bodies of commands and orders, `target_receipt` | `time`, `wire`, `transport` | `entry`, which is new |
| the chain of orders | `service/proof`, `service/roster` | `service/roster` |
| `addressing`, `late_signer`, `leftovers` | nobody: they are a console's | `service/console` |

`replica/order` fell into seven folders along its includes, with no change of code. Only one file had to be cut in two: the judge of old countermands needed the roster, which needs the verdicts.

## Choices

**The test reads the order from the architecture page.** A list in the test would be a second copy. It also fails for a folder that the page lacks.

**Three `migrate` folders, and not one.** Old entries are hashed, so they are judged for ever, by code that today's judge calls and that calls it back. One folder would be in a circle with three others, unless each called it through a function that the node hands down. So each `migrate` is a part of the folder whose old formats it reads.

**Readers of a few lines stay beside today's format.** The marks in a view, the leaps in a folder's date and a bulletin's old count are branches of one decoder. A file of its own would be longer than each. Their comments now name the disk format, since release 3.0.0 had two.

## What could be deleted

Much less than hoped. The aim for all of `src` was 5,800 lines.

| tried | found |
| --- | --- |
| One function for both directions of each of ordering's formats, and of the ledger of clocks | About 300 lines. |
| Functions that no object file refers to; names and fields that nothing reads | One dead function. Another serves only tests of old logs, and a third a baseline. |
| Includes of which no name is used | 20 by a search for names, of which five were needed after all. Eleven went. |
| Runs of five lines with one shape | 344 pairs, and no two alike to the letter. Most of the 40 longest were lists of constants. |
| Both directions in one function in `wire` | Not done. By estimate it saves 200 lines. Most fields there are coded against the one before, or rounded, so the two directions really differ. |
| The same for the log's state, and for a console's runs | Drafts were no shorter. Under about ten fields, the two wrappers cost what is saved. |

The core's bulk is rules. Only deleting some would shrink it, and that changes behaviour, so it needs paired runs.

## How we knew that nothing changed

After each step, `scenarios/small-faults` gave the same record, frame for frame, and 40 seeds of the fault search told the same stories.

Those runs have only sound records. So a throwaway program gave 1.4 million mutated records and notices to the old and the new codec, under the sanitizers, and compared what each took and wrote back. It found one difference: an offer with more than 255 hops, which no node writes, had been cut to a byte and was now refused. The new reader cuts it too.
