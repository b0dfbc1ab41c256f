# Any console asks for the outcomes that it shows

## The problem

Receipts go to a command's sender, and a census tells only of each unit's last commands. So another console [read "no word" for good](bugs/other-console-never-saw-a-run-end.md). It has to ask the units, and each answer is a flood. Twelve consoles that each asked 600 units would cost 7,200 floods.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Retry each step, so that it gets a ticket | What there was. The page lists the ticket as a crew's command, and a ticket needs a sheet with its own MAC, so each console costs a wave. |
| Ask the sender | It may have burnt, or been emptied, and it needs a new message. |
| Put more outcomes in a census | Every census pays, and any fixed number is too few one day. |
| Add the open outcomes to the desk's requests, and take any sheet's word | Chosen. A run's table already went by such sheets and by the census, and it confirms no command. One flood from a unit serves every console. |

Three rules keep the air free. With more than 16 open, a census goes first. A console that hears another ask about the same entry waits for the answers, and then for its turn by its id. None asks while floods are past their share.

A receipt that must wait stays in the list of open ones. Left out, it would look answered, and two consoles would end each other's backoff for a unit that is gone.

## What it costs

`WatcherStory`, one seed each, is the worst case: a later command hides the first from the census, and eleven consoles lack every outcome. The sender gives a command every 6 s meanwhile. The frames are all that were sent, with those commands and the census.

| nodes | units that are asked | until all consoles know | frames a node | slowest command |
| --- | --- | --- | --- | --- |
| 36 | 4 | 10 s | 14 | 0.5 s |
| 64 | 52 | 26 s | 32 | 0.9 s |
| 100 | 88 | 48 s | 92 | 1.0 s |
| 600 | 588 | 156 s | 247 | 3.5 s |

No run without watchers was made to compare with.

`RunTable` keeps its own store of receipts, since a census's row forgets an outcome at the unit's next command.
