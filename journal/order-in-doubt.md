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

Keys of two clocks, or of another program, cannot be compared. Consoles heed the dates and the log does not, so a retry can still follow if its console stamps it before it has read the urgent entry. A third console holds back only an "open", a "stop" or a routine command that it cannot read: the first form lost an urgent "close" to a "lamp on". An urgent first try of over 100 bytes tells no date, since that would cost it a second frame. The fault search makes plain keys, so `may_follow` keeps its excuse.
