# Whether a gate works, and where it stands

**Problem.** A compressed incident on 112 processes gave five wrong answers. A gate that was opened by hand read "closed", since `act` posted its guess every 5 s. A dead `act` showed nowhere. Another console showed "no outcome" for good, since a census told only of a unit's last command. A long horn was killed as stuck, and a stopped one had "failed". The page, TAK and [the wanted command](wanted-command.md) each judged by guessing at words.

Only the chosen options were built. None was timed, and the census's added airtime was not measured.

## Readiness

| option | verdict |
| --- | --- |
| `act` holds a request open | A frozen `act` keeps its socket, so it would look ready. |
| A route of its own for a heartbeat | Every gate with its own program would be not ready until that is changed. |
| Reading the inbox counts | Chosen. A read with `serves` counts 15 s for that topic. Any other counts for all, and a follower while it is connected. |

A first version refreshed readiness once a second. The walk-through then showed two working gates as not ready, since the census came just after `act` had started. Now a new reader counts at once, and a "done" that is newer than the census outdates its "not ready".

## Position

A guess names its move, and a posted state stands until another move is named. Leaving it at that would bring the guess back when the node restarts, so `act` adopts what was posted and saves it. A post that comes under 5 s before the node dies is still lost.

A census runs only while somebody looks. So the unit itself raises an event when it is astray, or when a program that had been there stays away, at most one in 30 s. An `act` that never starts raises none, or a field that is being set up would flood the air. An idle mesh sends nothing more.

## Outcomes

The unit's report has each topic's last standing index and its outcome. The node computes them with the console's own search. A report is cut to 100 bytes, so that it fits a hello. The console gives each row one condition, in `unit_condition.cpp`.

A unit of a blank kind owes a report in every topic. So after a zone's "sound" a gate with no kind reads `not_done`, until it is given one.

## What changed in `act`

- **A refused "open" bars no "close".** Before, it did if it had been given promptly, which took two comparisons of ages. A gate that missed both then stayed as it was.
- **But an "open" from before a swap does.** The old unit may have carried it out, and closing would undo a later command.
- **A damaged entry.** The judge must read a topic's last entry to place the next, so one bad block made a "close" `unknown`, and `act` refused it for good. An existing test found this. It now awaits the repair, and closes after 5 s without it.
- **A late starter** floods where its log begins, and any console names the newest skipped command that follows another of its topic. `act` then drops its timed command, and raises an event. Fetching the wanted entries with their proofs would need a new kind of notice. The price: two skipped commands of another topic drop a timed "close" too. With no console in reach, the "close" still comes.

## Not done

- **Holding the inbox while an expiry is `unknown`.** The node cannot tell a "close" from an "open", so the hold would delay the first by up to 9 s to spare the second a retry.
- **Asking the mesh for a verdict** that a late starter lacks, for a command with no token.
- **Signing at sign-off,** for a gate that is swapped later.
