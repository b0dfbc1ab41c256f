# An outsider's try of gates and displays

A model that had written none of it tried readiness, sensors, horns, `expect_targets`, the page and [the eight outside finds](outside-finds.md) at d3f44dac. It used up to 17 real nodes in real time, and Chromium at 360 by 740 with touch events. It had read the manual, and read the code while the first runs waited for their build.

## What held

- **Sensors:** one that hangs, floods, leaves a child behind, ignores SIGTERM, fails or is missing; 18 odd answers; one that flaps every 6 s, which gave four events in 154 s. A "close" did not wait for an "open" that the sensor never confirmed.
- **Horns:** one that ends, fails late, is stopped, or outlives its node or its `act`.
- **Taps:** double touches on four rows at three gaps, on Open and on a zone's Open; touches during and after a fling.
- **`expect_targets`:** 18 spellings and wrong lists, and retries after a change of the roster.
- **Exports** at consoles that had signed off, and at relays with every console off.
- **The outside kinds:** seven changes of a serial line, two echoing modems, a data folder behind a link into memory, three spellings of a second pair of columns, and brokers that refuse writes, QoS 1 or long messages.

Not tried: a census of over 100 units, a swap whose proof really came late (the one that was tried needed none), TAK servers, slow alerts and the forecast.

## What broke

| find | cure |
| --- | --- |
| A console that had missed a change of the roster took "open" for two shown gates, and three opened. | It is a matter of the entry, and was passed on with its scene. |
| A gate was opened by hand, and raised its event. Once that was seen, the banner was green and the row said "closed" until the next census. | An event outdates its unit's report. The unit is `unchecked`, and the census comes within 40 s in place of 78. Reading the event's words would give the truth sooner, but would make them a format. |
| A gate with a blank kind restarted without its `act`, and read `well`. | The node saves which topics a program has named. Such a topic needs one while it has a standing command. Going by any report instead would have called every program that reads `/v1/log` not ready. |
| A finger rested on Open for 0.9 s while the chosen gate changed, and the other gate opened. | The aim counts from the press. |
| A probe stopped a serial line's output, and the gate stayed mute with no alarm. | The output is started again each second. |
| `plan` passed a point that had moved in a `WKT` column. | It is compared as X and Y are. |
| A sensor's `40.50` failed `valve 40.5`. | Numbers are compared as numbers. |
| From the outsider who tried histories: a gate that started at the present missed `new-incident`, and ran the drill's timed "close". | A console tells it of that record as of a skipped command. |
| Likewise: a unit's last command was the drill's, and a superseded one read `delivered`. | The search begins with the incident, and such a receipt is `cancelled`. |
| A broker's access list hid `commands` from the bridge, which stayed `online`. | None: Mosquitto grants the subscription and says nothing. The manual names the right. |

`plan` still takes the first of two pairs that are both in metres, or both named as latitude and longitude. After `act` has started, another console can say `not_ready` until its next census.

## The listed bugs

**A posted state was lost with its node,** unless `act` had read it back. Three cures were weighed. Calling every position `unknown` after a restart would turn the field amber each time. Saving every state would bring a sensor's old reading back as new, and make a "close" wait for the card. So the node saves only a state that overrides a named move, and answers once that is durable. `act` still keeps its copy, for an emptied data folder.

**An `act` that never starts** was spared its event so that a field that is being set up would not flood the air. But events are paced for hundreds of sensors at once, and the exception hid the very case of a power cut after which no program comes back. It is deleted. On 100 real nodes of which 98 had no program, both consoles had all the events 40 s after the first. In that minute a node sent about 210 frames, against 135 a minute before, while the mesh was still new. Commands were accepted in 0.5 to 1.3 s. That is one run.

**A fault while the page draws** was caught with the failures of the network. It has its own words now, and cannot leave the banner green.

## What a unit cannot tell

These arguments have had no second reader.

- **A dead unit.** Between two censuses a console hears nothing from a sound, idle unit, and nothing from a dead one. On 15 nodes the banner left green 34 s after a death, and said "silent" after 45 s. The bound is two minutes. Asking more often is only a matter of airtime, and an open page already passes the idle bound. The banner said that all units *are* well, which it could not know, and now says that they were, with the age. It leaves green as soon as the console can tell: at one missed census, a missing report, or an event. The time stays a known issue, with its test.
- **A live unit whose answers were all lost,** and a relay that has not yet missed its neighbours, are the same silence from the other side.
- **A timed "close" at a unit that started at the present and hears no console.** It has no way to learn whether a skipped entry named it. Closing is the safe action.

## Still wrong

- A late starter drops a timed "close" for skipped commands of another topic. The console would have to name the topic, and a request for a receipt has no room for it.
- `log --to zone:` misses a list that an earlier release cut. Those names were never saved, and finding such entries by their members means reading the whole old log.

Each now has a test that must fail.
