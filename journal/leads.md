# Leads for the next testers

The open bugs are the README's [known issues](../README.md#known-issues). These are suspicions, most from reading the code, that nobody has yet tried to reproduce. Strike one when it has been tried.

## The order and the disks

- Two runs of `go-on` at two nodes, seconds apart, could seat two stand-ins. `go-on` at a halted node once called going on safe.
- A second copy of a console could end the wait for testimony early.
- A console that signs off while it is still asking to join is admitted after it is off.
- Voters behind a new relay cannot vote until it has run their errands.
- The alarm for a long gap is raised only while the order is paused.
- Repeated short outages of a card during a rebuild. Errands during a mass refill, or across a fork.
- A change of key over UDP, and the closing of connections at the limit of 960.
- A halt may be lifted on the wrong side after a jump, and halted nodes may spread checkpoints that mix a dead view with their own log.
- After a power cut, a wiped voter counts as absent until its whole refill ends. A console that the relays' bundles do not list is awaited for only 10 s.
- Seeds 5095979, 9007192 and 13082888 of the fault search pass only because their runs changed. Their causes are not mended.

## Commands, zones and receipts

- `Verifier::look_again` walks the rest of the log in one go, which may stall a node.
- An outdated console on a slowed radio, where an urgent command to a zone may always cancel the others; an urgent command behind one that is held for a search; stalls of under 250 ms.
- A voter that returns long after a leap of mesh time may tell of a new break, which would void all ages.
- At a wiped console, the retry of a cancelled "open" may go out after the urgent "close".
- `GET /v1/commands` may break off if a listed command is forgotten meanwhile. `sign-off` and the bridge use it.
- Incident 7 of seed 2027, a scattered `sinr` field with no fault, went from 6 to 25 s with this release. The cause is not known.
- Urgent retries with keys, mixed with held conditions, across restarts. Retries after 4,096 commands on a damaged log.
- A rezoned node on a one-way link may never get its zone's date, and its followers would wait. Damage at the boot of a rezoning may erase the old zone's past.
- Receipts while a mesh grows past 130 units and its bundles disagree on the size. Receipts of a zone on 600 real processes.

## The operator's tools

- Two live copies of one register, two restores in a row, and mixed interrupted runs of `--replace`, `revoke` and `--rename`.
- Installing from a FAT stick, or another node's bundle over a damaged one.
- Replacing founders one run at a time before the mesh has begun.
- After one revocation, a node once said that another network was busy on its channel.
- The installed packages under systemd, where the bridge's service now changes a file's owner.

## Connectors

- The bridge does not count a pause between dating a command and sending it. Small queue limits at the broker, other brokers, and two meshes' bridges that start in the same instant are untried.
- An actuator under `sudo` or `setsid` escapes the gate's kill.
- At the gate, a "close" whose verdict is `unknown` may hide an earlier valid one.
- The page cannot send through a proxy that changes the host or adds TLS.
- A counter that has the same value after a quick restart raises no alert.
- `log --follow --from N --tail K` forgets N when it connects again.
- After a successor, a sector whose former holder is lost can never be taken. A siren is silent for the whole of a refill.
- The embedding library, KISS modems and a relay's page have had little testing.
