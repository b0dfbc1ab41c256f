# An event's name, its incident, and a console that could not save it

## The name

**Problem.** An event was named by the log's end at its first console (`heard_before`). Across a cut that gave the unit's later name, or, before the console had noticed the cut, its earlier one. Two open-bug tests showed one case each. Each cure for one had made the other.

**Why no single name is right.** A cut leaves no order between an event and a rename, and an event's age is only a lower bound. Even with an order, the wanted name depends on why the names changed: if two labels were mixed up, the new name says where the fire is, and if the unit was moved, the old one does.

| option | verdict |
| --- | --- |
| The first console's index, placed once that has caught up | The old design. Wrong in both directions. |
| The present name alone | Always true, and needs no index. But a unit that was moved since would put its fire at the wrong place. |
| **The present name, and the one that the unit knew** | Chosen. Both are exact statements. The unit's own index rides in a field that the receipt had anyway, under its MAC. |

That deleted `place_overtaken` and the question whether a console is in touch. The slow-down of commands in a storm of 200 events has a median of 1.30 over eight seeds, and a worst of 1.48, where 1.25 and 1.67 were on record.

A timeline first named an event by its place alone. On a busy machine a test then put it before a rename that it had followed, since times place it only roughly. It now takes the later of that name and the one that its console knew, with the unit's own beside it.

## The incident

A drill's events must leave the banner with `new-incident`. Indexes cannot tell which those are: a console that refills, or a unit that is cut off, has an index from before an incident that has begun, and its true alarm would be hidden. So an event is `before_incident` only if its least age exceeds the greatest age of the incident's entry, when the console delivers that. The mark is saved, since ages restart with the node. A console that was off meanwhile cannot tell, and leaves its events in the banner.

## A console whose card fails

**Problem.** It pleads while it runs, and the others told its events again when the pleas ended. If they ended because it was switched off, the retelling went to nobody. A story that leaves it off for 3 and 20 minutes showed the loss.

| option | verdict |
| --- | --- |
| Retell when it is admitted | A dead console stays admitted for minutes in an idle mesh. |
| Retell everything to each console that was away | It would also serve consoles that were simply off. But each of twelve late consoles would cost up to 2,048 events of airtime, and show them all as new. Not built. |
| **Save who has pleaded, and retell once the order has worked with that console after its last plea** | Chosen. The order passes no console's clock unheard, so that proves that it runs and saves. |

The cost: while a pleader never returns, later events stay unspread, and are told once more at each start of the other consoles, at the bulletins' usual pace.

**What cannot be cured.** A console that has no card to write to, restarts, and hears no other console has nowhere to get the event from. It has said `saved` false, and gets the event when it next meets one.

## A successor

`install` wrote waiting events straight into the new data folder, so it had to know that folder, and the id had to stay. They now go into a file in the installed bundle, and the node takes them at its first start in each successor of that mesh. That removed three functions from `install`, and both exceptions.
