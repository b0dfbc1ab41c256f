# Leads for the next testers

The open bugs are the README's [known issues](../README.md#known-issues). These are suspicions, most from reading the code, that nobody has yet tried to reproduce. Strike one when it has been tried.

## The order and the disks

- Two runs of `go-on` at two nodes, seconds apart, could seat two stand-ins. `go-on` at a halted node once called going on safe.
- A second copy of a console could end the wait for testimony early.
- Voters behind a new relay cannot vote until it has run their errands.
- Repeated short outages of a card during a rebuild. Errands during a mass refill, or across a fork.
- A change of key over UDP, and the closing of connections at the limit of 960.
- After a power cut, a wiped voter counts as absent until its whole refill ends.
- A node that refills before it has heard the mesh can take the given-up history from a returning unit. Two orders to go on, one on each side of a cut, can make equal view numbers.
- After `go-on`, a shorter log of the ended view itself is still trusted.
- While the order is paused, each waiting voter floods a notice every 20 s, which was not measured against the idle bound.
- Three stories fail on some other seeds than theirs, so any change on the air can trip them: `AMinuteOfThreeCommands…` on 4 of 10, `ALoadThatComesAndGoes…` on 1 of 5, and `ABusyMeshOnTheSameChannel…` on 2 of 96.
- The cost of `rolling` rose from 0.65 to 0.76 on one draw, and the catch-up of `cut-at-peak` from 15 to 20 s on one seed. Neither is traced.

## Commands, zones and receipts

- `Verifier::look_again` walks the rest of the log in one go, which may stall a node.
- An outdated console on a slowed radio, where an urgent command to a zone may always cancel the others; an urgent command behind one that is held for a search; stalls of under 250 ms.
- `GET /v1/commands` may break off if a listed command is forgotten meanwhile. `sign-off` and the bridge use it.
- Urgent retries with keys, mixed with held conditions, across restarts. Retries after 4,096 commands on a damaged log.
- A rezoned node on a one-way link may never get its zone's date, and its followers would wait. Damage at the boot of a rezoning may erase the old zone's past.
- By reasoning only: after `--add-authority`, a keyless console that started at the present may call commands `pending` until it has its bundle, and one that 1.0.0 added from an old register may call a forged command `accepted`.
- An outdated console may send an "open" again after its zone's urgent "close" has expired in a cut. An empty folder of the second release with a revised bundle once read `unknown` for a "close" that was sent while it was off.
- Receipts while a mesh grows past 130 units and its bundles disagree on the size. Receipts of a zone on 600 real processes.

## The operator's tools

- Two live copies of one register, two restores in a row, and mixed interrupted runs of `--replace`, `revoke` and `--rename`.
- `revoke` under load on 600 nodes, and on a log of 72 hours. A console that started at the present cannot vouch for skipped entries before a change of key.
- Installing from a FAT stick, or another node's bundle over a damaged one.
- After one revocation, a node once said that another network was busy on its channel.
- The installed packages under systemd, where the bridge's service now changes a file's owner.

## Connectors

- The bridge does not count a pause between dating a command and sending it. Small queue limits at the broker, other brokers, and two meshes' bridges that start in the same instant are untried.
- Behind nginx, an HTTP/1.0 client once got a read that was cut off for lack of time as a clean answer.
- The page cannot send through a proxy that changes the host or adds TLS.
- A counter that has the same value after a quick restart raises no alert.
- After a successor, a sector whose former holder is lost can never be taken. A siren is silent for the whole of a refill.
- `handoff.py` has no option for an expiry and waits only 60 s, so it may never succeed on a slowed radio of many hops.
- The embedding library has had little testing.
