# Meshes that never recovered

## The problem

About one seed of the fault search in 16,000 had not recovered 180 s after its last fault. No answer was wrong. Any change makes such a seed
pass by luck, so each was read frame by frame on the commit where it failed (2038aa9, unless another is named). Seeds that took over a minute showed
the same causes some twenty times as often, and their count was the measure of each fix.

## Causes

| seed | what happened | fix |
| --- | --- | --- |
| 1008965 | Three nodes had 15 rows of 17, each a different 15. An unexplained plea was only ever answered from its first batch. | Surveys carry a hash of each batch's rows. |
| 1008965 | Each console accused the other, the leader was more patient than both, and no forced end dropped anybody. | Without a majority, the most accused go. |
| 1130067, 3008886 | Each page of a long survey drew that useless answer. Mixed with the useful batch, far away, it made a recipe too long, and the useful rows were the ones left out. | The hash, and a mix spans eight batches at most. |
| 1142084, 3005728, 3017346 | Requests for votes and checkpoints had slowed to one in 20 to 90 s during the fault. Each was a single try through 30% loss both ways. | One to three seconds, for a minute after the neighbour was heard. |
| 1201081 | The same, for refill. | Mended in refill. |
| 3007987 | Two halves of a line had different votes and one digest. The digest is a sum, so every new round left them equal, and also put off the full comparison. | The wait for that starts with the view's first vote. |
| 3000943 | Refill found a second damaged entry while it decoded, and never asked for it. | Mended in refill. |
| 1038115 | The only node between two parts of a `sinr` field kept one slot, and the console behind it was dropped again and again. | A starving node's suppliers get more slots. Such fields are still the slowest to recover. |
| 3112768 at 0b57e46 | The order waited for a voter's refill. That counted as strain, which cut the refill to a trickle. | Strain counts only while the air is busy. |
| 3107988 at 0b57e46 | Nobody had the rest of a batch. Each symbol of it looked as if its sender lacked a row, and drew several more: 50 to 100 frames a second, for good. | Guesses stop 3 s after the batch last gained a row. |
| 3318921 at 0a13129 | A block that had been finished in a later layer went on air as lacking 16 symbols, by an underflow. Once servers chose the best offer instead of drawing one, it always beat the block before it. | It goes as lacking none. |
| 13082888 at 7629cb6 | Each failed ballot queued a voter's whole pool to be sent again, ahead of all else. The queue outlived the rows, so for over 70 s the only node between two cliques spent its slots on empty frames for retired generations, and the next 50 messages never crossed. | Queued fragments retire with their generation. The seed recovers in 99 s. [A later fix](bugs/failed-ballots-clog-the-neck.md) queues no pool twice. |

## Telling equal ranks apart

| option | result |
| --- | --- |
| hash how many pieces each lane has, and assume a difference in any unsolved batch | Neighbours that all lacked the same row answered each other without end. |
| also keep the old answer on a survey's last page | 5 seeds of 20,000 stuck, where none had been for this cause: one plea gets about one frame, and that took it. |
| hash the reduced rows, 4 bits, salted by the slot (chosen) | Exact but for a clash, which the next survey does not repeat. |

## What did not help

Neither was committed. Each was tried on 500 to 1,300 busy seeds of the slowest layouts.

- Dropping no source while rows of the oldest batch still arrive: 31 seeds over a minute, against 24 without.
- Letting a survey's plea outlive the sender's next report: 14 and 16 over a minute, for 0.5 and 2 s, against 14.

## What is left

A search of 100,000 fresh seeds at 53381fe left one over the limit, 5095979. Its only bridge is a console whose `sinr` links deliver 15 to 20% of its frames, so the
queue of a console behind it drained at 1.5 commands a second. It was still moving at 180 s.

The slot price was suspected, since a mesh of 15 has no strangers to protect. Scaling it by the share of slots taken within two hops changed nothing on 1,694 `sinr`
seeds (21 over 40 s either way; 5 over a minute, against 3), and was not committed. More slots for a console that bridges were not tried.

## A NACK that was put off for ever

Seed 13039683 is a ribbon without loss, in collections. A console's message of five fragments crossed one hop with a single row. A relay puts off its NACKs until the
next outcome, and dated that from its oldest *solved* message. With none, it counted from now, so the time kept receding, and no later flood came to mend the lack. The
relays before the gap gave up on collections after 5 s, too late: the voters dropped the console, and each readmission went the same way. The revoked relay nearby was
a wrong guess.

Now a relay with no solved message waiting dates the outcome from its oldest unsolved generation. Nothing changes while any solved message waits. Since the fix also
changes the seed's earlier course, it was switched on only from view 12, 14 or 16 of the stall: each time the console's command was accepted in that view. A relay that
has no row at all of the only waiting message still waits for its neighbours to give up on collections.
