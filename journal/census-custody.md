# The census keeps what it has acknowledged

## The problem

On a ring of 100 km, with 1,532 living units that all report a state, the census of release 2.0.0 heard 777 and called 755 silent (seed 7).
A node counted every batch that it handed to a neighbour no nearer than itself. After 16 it stopped sending, but went on acknowledging, and so swallowed all that came from behind it. After 40 tries in vain it did the same.

## Options

| option | outcome |
| --- | --- |
| stop acknowledging at the cap | on paper only: it still loses what it holds |
| no cap at all | on paper only: answers with no way out circle at full speed for ten minutes |
| **count only answers that come back, and slow down in place of stopping** (`089a46bb`) | chosen. A detour is often the only way out, and carries any number of batches |

| seed | heard | silent | all had come within |
| --- | --- | --- | --- |
| 1, 7: that change alone | 1,532 | 0 | 290, 270 s |
| 31, 32: with identities in the reports | 1,532 | 0 | 290, 270 s |

The table was read every 20 s. The next census, which needs no reports, also heard all in each run.

## What failed on the way

- The first slow-down did nothing. It lived in the time of the next batch, which is cleared whenever a node has nothing to send. A unit test counted 55 circles in 400 s.
- At ten minutes a census ended, and called silent whoever was still on the way. Those now read as unknown. This was found by reading.
- `ConsolesThatWatchDoNotEndASlowCensus` failed on a new draw, with one unit silent. The trace showed its answer at a neighbour of the caller with a poor link, queued behind copies that detours had made.
  Copies are no news, so the caller ended after 6 s of "quiet". A rider now says in one bit that its sender holds more. On the same draw the census took 22 s longer, and lacked nobody. The ring was not played again with that bit, which only delays the end.

## What is left

A node that dies while it holds answers loses them. A reader who waits gets a second census; one who only watches sees those units as silent until the next.
That poor neighbour also kept attracting batches. A choice of parent by backlog might shorten such a census, and is untried.

## Two long reports to a hello

That story failed on a later draw by taking over 150 s. Two reports with long states did not fit 64 bytes, so each took a hello and an acknowledgement of its own. A pair may now take 100 bytes, as one report always could, and such a hello lists fewer links.

| a rider's room | seconds, on seeds 1 to 4 |
| --- | --- |
| 64 bytes | 102, 126, 80, 72 |
| 96 for any answers | 66, 46, 44, 40. It shortens the links of every founding's hellos too |
| **100 for a pair** | 44, 44, 58, 58 |
