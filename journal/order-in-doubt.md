# Which of two commands is the older

## The problem

An urgent command cancels older ones. But a client's wait is only an upper bound, a restart loses the times, and a retry looks new. Each guess cost either a newer "close" or let an older "open" follow.

## Where nobody can tell

| option | verdict |
| --- | --- |
| cancel, and tell the sender | it lost a true "close" |
| spare the words "close" and "sound" | it lost every other word |
| send it with no greatest age, whatever its words | not built. An "open" that is dated by MQTT would follow its "close" in the log again |
| the same, but cancel an "open" | built, and wrong. A siren's safe move is "stop", so an older "stop" silenced it and a newer "sound" was refused. Nor was a "close" with no age passed on |
| **send it as it is, unless it is an "open" or a "stop"** | chosen. The default loses nothing, and the two words that end a protection keep the promise of order |

So words remain, since the two cases look alike but for them. A truly older command in other words can follow the urgent one, as in release 3.0.0.

## Knowing more often

| option | verdict |
| --- | --- |
| the key holds the log's index at the first try | not built. The client must ask first, and at a cut-off console both commands get the same index |
| the key holds the time of day | not built. Two machines in the field can be hours apart |
| **the key holds a clock's name and its reading** | chosen. It needs no request, and is exact for one machine or browser |

A checksum ties the date to the command's words, so that a new command under an old key is not taken for old. A short urgent entry with such a key grows by 92 bits and a list's header, by arithmetic.

## What is left

Consoles heed the dates and the log does not. So a retry other than "open" or "stop" can still follow, if its console is too far behind to read the urgent entry in time. Waiting on would let a "close" expire for a conflict that is rare.

Heeding every date lost an urgent "close" to a "lamp on". So the date's two spare bits tell whether the entry moves gates or sirens. Taking two unknown words for alike lost an urgent "lower" in the same way, so such a retry can still follow. A long urgent entry tells its date too, though that costs it a signature and a second frame.

## What cannot be told

Each row has two histories that leave every disk, request and entry the same. In the first the command must not follow the urgent one, and in the second it must be sent.

| the console sees | one history | the other |
| --- | --- | --- |
| an urgent command, and then one whose `waited_s` reaches back before it | the wait is true | it is only a bound, and the command is new |
| two plain keys, whose first console is lost or cut off | both are retries, the newer one first | both are new |
| from a boot that never heard the voters: a command, and then an urgent one that the log has from elsewhere | that entry is a later retry | it is an earlier first try |
| an undated urgent MQTT command, which lay at the broker while the console took another | it was published after that one | before it |

No rule is right in both, so the choice is only which to lose, and words are all that is left to choose by. The fault search makes plain keys, so `may_follow` excuses the second row.
