# Two units with one id

Later, [each installation got a nonce](installation-nonces.md), which also shows twins that never run at once.

## The problem

A bundle installed twice, or a replaced unit left on, went unnoticed. One unit's "done" confirmed a gate that the other had reported failed. Twins of a voter took the vote from each other every 2.7 s.
Both have the key, so the only sign is two boots that are alive at once, and a plain restart must never look like that.

| option | why not, or why |
| --- | --- |
| neighbours watch for hellos from boot A, B and A again | free, and used; but twins on two gates may share no neighbour |
| every boot announces itself to the mesh | finds all twins, at 600 floods for a power cut |
| a target announces itself when first named | a flood more for most targeted commands |
| the console calls two boots' receipts a twin | a unit that restarts between "delivered" and "done" would be one |
| the console then only asks, and the twins prove it by answering each other | chosen, at 2 bytes a receipt |

These were weighed on paper. A unit that joins a running mesh [now announces itself](bugs/twins-confirm-a-failed-gate.md). The gap that remains: twins that start with the field, stand apart and have no vote are found only once a command names them, and that command can show as confirmed for the few seconds that this takes.

## Their vote

Silencing both would be simplest. But with a restarted voter, a mesh of up to seven needs every voter's promise, so silence would stop it for as long as the alarm lasts.
So the seated twin votes on and calls for its own replacement, and the other stops asking for the place. With nobody to replace them the view stood for the five minutes of the test.

## Ending the alarm

Twins answer each other once a minute, and a notice lives 150 s. So the alarm ends by itself within four minutes of one being switched off, with no operator's order to forget.
A disputed receipt stays, since nobody will ever know which unit acted.
