# Countermands

## The problem

Testers found over a dozen routes by which an "open" followed an urgent "close". The console noted what an urgent command overtook as events happened, in unsaved fields, and each other place where a command could wait was a new route.

| option | verdict |
| --- | --- |
| a branch for each route | it leaves the older urgent command, and the urgent one that another console sends |
| send older commands unedited, and let every reader subtract the countermand's units | not built. Relays lack founding zones, and every reader of `targets` would change |
| **derive the countermand from the saved book; consoles still edit, and the log voids what was not edited** | chosen. No body changes, so old entries keep their verdicts |

## What it costs

A keyed remainder carries 46 more bits for each countermand. An urgent entry with a later keyed one behind it carries 46 bits, and is signed. An urgent command that expires or is sent elsewhere may add one entry. A console that is back may hold two overlapping urgent commands for 3 s. None of this was measured on the air.

## What the model found

Three consoles on one log showed two faults of the first form within 140 seeds. An urgent command that had expired, and was retried elsewhere after its lone countermand, named too little: its claim now lies dormant. And a stamped command that the log then voided was named by nobody.

## What is left

A try that goes out whole, since its console lacks the countermand, is `overridden` at all its targets. Its sender is told, and a retry at another console sends the rest.
