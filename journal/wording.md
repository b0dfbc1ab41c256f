# An entry says how its client named its targets

## The problem

In 3.0.0 a list of zones travelled as ids, with the flag `by_name`. Testers showed four faults from that: a retry counted twice, a member's new name overrode the command, a filter by zone missed it, and a siren took a "close" to two zones as meant for itself.

The doubling came from a guard against forgers. Only its target can check a MAC, so a thief can copy a tag onto a unit of their own. Two tries with other targets under one roster number were taken for that.

## The options

| for the retry | outcome |
| --- | --- |
| count enrolments in the roster's number | that number is the authority's record number, and a successor starts it again |
| a second number that counts every change | more bytes in each command by name, and the guard is worth nothing: a forger chooses the copy's number |
| sign lists alone | leaves a name that has moved before a successor |
| sign every command by name | two frames for the usual 200 bytes |
| **compare no numbers, and sign lists** | chosen. A console that has the first try never sends. Of two on their way, the second is a `repeat` if the first is signed or either has a stale name, and else `unknown`. Never do both apply |

| for the list | outcome |
| --- | --- |
| the zones' 16-bit codes | two bytes a zone, but a filter would show another zone's commands where codes clash |
| **the zones' names, and one or two bits a target** | chosen |

A command by names alone has the same length as before. A list takes its zones' names and about a byte more for each. With its signature, one that had MACs, from about 150 to 200 bytes, now takes two frames. These figures are from the layout.

The new form also tells which rules judge an entry, so those of 3.0.0 keep their verdicts at a node that reads them anew.

## A retired unit's name

Overriding at every missed retirement was rejected: "close gate-3,gate-4" would leave gate-4 open. So the name must also have passed on. A relay lacks the others' founding names, so any name that the console had missed counts, unless a record has given the retired unit's. That overrode a "close" because a siren had changed zone, so a retirement now states the name. It costs the name's bytes and about four more in that record. Giving relays the whole founding roster would be exact, but needs new bundles for every running mesh.
