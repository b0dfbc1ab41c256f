# What a console may stamp while the order is paused

## The problem

In 1.0.0, five voters that were off for seven minutes under a load of one command a second stopped the order for good, and rebooting
every node did not help. Admission's least pace, 0.3 fragments a second at each console, never fell to nothing, so stamping went on
through any pause. The only bound was 256 unaccepted messages a source. Those lay in as many generations, and the transport kept its
beliefs for 256 generations and its rows for 4,096 fragments in all. At the first cap it dropped the oldest, which was the one that the
order waited for. The fault search had passed 100,000 seeds, because none of its faults lasted longer than 200 s.

## Options

| option | verdict |
| --- | --- |
| Raise the transport's caps | Not built. 32 sources may then stamp 8,192 messages of six fragments each. Returning voters would need half an hour to fetch them. |
| Let admission's pace fall to nothing | Not built. Admission judges by what a console hears, so 32 consoles on 32 islands would each fill a mesh's worth, and the baseline transports would have no bound at all. |
| Share one window among the sources | Not built. A share of 64 fragments would hold back one busy console among 32 idle ones. |
| **Stop 18 s after the oldest waiting message, and count the window in fragments** | Built. The rule lies in ordering, so it holds under any transport. |

The span is longer than the slowest healthy delivery, on weak links under overload. It bounds the generations that can be open, and the window
bounds the rows, so the transport's two caps now follow from these numbers in `port/caps.h`. Where a table of generations is still full, the newest gives way.
Plans are not held back, since a view change may be what ends the pause.

A command that waits unstamped loses nothing. It could not have been delivered anyway, and it can now expire or be overtaken.

## Measured

The time is from the end of the fault until a new urgent command is accepted, on a grid at 30% loss.

| story | commands | waiting, stamped | time |
| --- | --- | --- | --- |
| 12 processes, five voters off for 7 min | 200 bytes | | 5 s; never before |
| 49 nodes, 32 consoles sending 4 a second, five voters off for 10 min; seeds 1 to 3 | 200 bytes | 73 | 11.6 to 12.7 s |
| the same | 1,024 bytes | 32 | 24.3 to 25.4 s |
| 32 consoles on islands of their own, 300 commands each; seeds 1 and 2 | 200 bytes | 2,097 to 2,178 | 16.7 to 22.6 s |
| the same | 1,024 bytes | 316 to 332 | 14.6 to 16.5 s |
| the same, each starting 20 s after the last | either | 16 to 108 | 21.5 to 43.8 s |

## The same kind of fault, elsewhere

- A checkpoint's symbols named its view by 8 bits and its count by 24, read as the nearest value to the hearer's. A relay 140 views behind took
  every checkpoint for an old one. A node that needs a checkpoint may be any distance behind, so both now go whole, at 5 bytes a symbol.
  Reading them against the sender's own view would have saved those bytes, but nodes that are behind pass symbols on too.
- The log took a gap past 8,192 unsaved entries, which was just what 32 full windows could make stable at once. Every node could then have skipped
  the same entries. That cap is now twice the windows.
- On weak links a console's pace grew with its own rate, measured in commands and spent in fragments. Commands of two fragments never passed one a second.
  The search found it once seeds drew payloads of every size: 7 of the first 14,000 did not drain their queues in time.
