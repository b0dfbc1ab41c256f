# Keeping how a command ended

A console promises never to send a command that it called expired or cancelled. Release 3.0.0 kept that only for the 4,096 commands in its book, which at peak load is under three minutes. Two testers opened a closed gate with a late retry.

| Option | Cost | Outcome |
| --- | --- | --- |
| Withdraw the promise | None | Refused: the gate still opens. |
| Keep the whole record | The payload and its options, on disk and in memory | Not built. The queue also walks the whole book to settle doubts. |
| Put endings in the log | Airtime, when the console has none | Not built. Most commands expire because their console is cut off. |
| Keep a hash and the ending | 8 bytes, or 16 for a command by name | Chosen. |

The pages are those of the index of tries, under a prefix of their own, so a flood of endings cannot push out a key by which the log judges. A key has 60 bits of the hash and 4 of the ending. With the pages full, at about nine million keys, fewer than one new command in 10^10 is taken for an ended one, and its sender is told that it was not sent.

A command by name has a key for its names and one for its ids, since the book takes either for a retry.

Release 2.0.0 kept such keys too, and they are carried over. Its entries have no names. So where only the key and the words match, the answer is `in_doubt`. Calling it a repeat could confirm "close" to one gate with another gate's receipt.

What an upgrade to 3.0.0 has erased is gone, but for the cancellations that the log shows.
