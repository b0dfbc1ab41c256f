# Leads for the next testers

The open bugs are the [known issues](../docs/operators/known-issues.md). These are suspicions, most from reading the code, that nobody has yet reproduced. Strike one when it has been tried.

Three that promised a wrong answer were real, and are fixed: [a late start between two tries](log-judges-retries.md#what-is-left) (but for one case, which is a known issue), a leftover that passed for newer than its unit when its sender had waited through a step of mesh time, and a last command that was picked by zones which the node did not know. Each has a story that fails without its cure.

## Left by the fixes after 4.0.0

- With [the handshake's cure](bugs/slow-handshake.md), two `go-on`s at one moment fork the log, and a side beyond paused units has no alarm. Other luck should show both without it.
- `python3 -m tests.audit.incident --seed 2` breaks "expired is never delivered": eight commands have an `unsent` ticket and an `accepted` one at one console. Its checker may not know yet that a token's retry is a new try.
- `emberline swarm --first 96 --seeds 1 --trait go_on` ends with a unit that stays halted. It passes in 4.0.0, and is not traced.
- A truck that retires voters after a needless `go-on` held a linked console up for 19 s at the meeting, where 4.0.0 took 1 s.
- A unit that was swapped out under 4.0.0, and returns upgraded, may restore its own last "open".
- A follower of the inbox is not told when an incident begins, so a program of one's own may start a drill's timed command.
- A siren without `--once` may never forget a sound, even at a new incident.
- Seen once: `warn --retry-key` at a second console warns a third twice, since each leaves itself out of the targets.
- `sign-off` counts a command as passed on though it is `forged` at an heir that has just been replaced.
- `new-incident` writes the register before it names silent units, so a full stick may lose that warning.
- A relay with no zone loses its kind, so a later `--rename` with no column of kinds may make it owe its zone's reports.
- A plan's step to a list of zones does not show a member that its console had missed, as a plain command does.
- Topics' codes of 16 bits are not checked against the whole name.
- `since_stamp_s` may go by another console's clock, and so be early by its lag. Bridges between clocks are dropped in silence past 256.
- At a late starter, an `unknown` entry once made a later command with a token `unknown` too.
- A relay that refills may void its reader's judging of a late command again and again.
- A lost seal with an unreadable sector of the tail delays a start by 40 s. Damage to the database's free list still rebuilds a long log.
- A frozen follower of the inbox keeps its unit ready. A proxy's page that is not UTF-8 may escape Python as `UnicodeDecodeError`.
- Seen once: a mesh was not whole two minutes after three emptyings within 15 s, on a very busy machine.
- A cut-off console's logbook can lack an event of the last 2 s.
- Nobody has tried the mended `act` from outside with MQTT, a `go-on`, a successor or a slow radio, nor the mended page and seizures at all.

## Left by the cures after 3.0.0

- Seen once: a voter's disk that was 14 `go-on`s old never rejoined a mesh of three. `resumptions_max` is 8.
- A retry that is sent whole by a console which lacks its countermand is `overridden` at all its targets.
- A console that started at the present can probably never take or release a subject.
- The story of two logs whose gaps complete each other passes by radio even without its cure, so the radio may serve doubted entries. The fault search's copied field did not fail in 16 seeds without sittings.
- `CountermandModel` with dated keys leaves two commands open at a console that is up to date, at seed 34809. A claim there is settled only at the next clock, and both then go. No other seed up to 60,000 failed.
- Seen once: an "open" followed its urgent "close" after repeated freezes of 8 s, and a console that had long been frozen died.
- A console with an empty log, beside one relay and with the order stopped, fetched nothing in 87 s.
- The audit's clients make no dated keys.
- A replaced console that stays on has commands accepted for up to 33 s. Two of four voters that restart in an idle mesh delayed a confirmation by 75 s.

## Faults that nobody has combined

None has a known way to a wrong answer.

- Repeated short outages of a card during a rebuild. Errands during a mass refill, or across a fork.
- Urgent retries with keys, mixed with held conditions, across restarts. Retries after 4,096 commands on a damaged log.
- A lost console whose records were damaged may keep its commands' old indexes after `go-on`.
- Mixed interrupted runs of `--replace`, `revoke` and `--rename`.
- Lists of cancelled keys on 600 nodes, and receipts of a zone on 600 real processes.
- The closing of connections at the limit of 960.
- Installing from a FAT stick. There the register's time of birth may change, and an interrupted `revoke` would sign its order again.
- The installed packages, and the gate's mark on its actuator, under systemd. Other MQTT brokers, and two meshes' bridges that start in the same instant.

## What would cost time or air

- Voters behind a new relay cannot vote until it has run their errands. After a power cut, a wiped voter counts as absent until its whole refill ends.
- The voters may wait a minute after a power cut for a console that had just signed off. In one try they did not.
- One of the seeds 9411 to 9413 of `cut-at-peak` takes 37 s to catch up. A thin field of 40 idles at 0.2 to 0.37 frames a node a second.
- Under long collection waits, answers to NACKs cost twice as much, so a debt feeds itself. The hub judges the debt by the consoles' balances, which show 29 on an even field that keeps the bound.
- Symbols of a checkpoint that is not yet whole are passed on before the order has judged it. A node adopts none unjudged.
- A border node may starve the units behind it after `go-on`. If `go-on` keeps an order and gives up its pages, and no console is left, a new one may lack the survivors' key.
- A given-up order may be logged again without its key.
- `Verifier::look_again` walks the rest of the log in one go, which may stall a node. A card's stalls of over 8 s are not remembered.
- `revoke` under load on 300 nodes or more may need over its default 600 s, and is untried on a log of 72 hours.
- One rezoned relay of 12 gave no receipt in 150 s on 300 nodes, after two changes of key. That was before the roster moved to the log, and a story of 14 nodes does not show it.
- A siren is silent for the whole of a refill. Three gaps between sirens were 1.4 to 1.8 s in place of 3, on a loaded machine.

## What would mislead, or refuse needlessly

- A side that went on raises no alarm of a split if the other has revoked all of its units in range. `go-on`'s advice is not refused at a returning unit that has the alarm of two views.
- Once, 7 s after `go-on` on a slowed radio, a node that had caught up answered `catching_up`. After one revocation, a node once said that another network was busy on its channel.
- A console from an old copy of the register that missed a change of key says first that the mesh is not founded.
- An empty folder of the second release with a revised bundle once read `unknown` for a "close" that was sent while it was off. A console that started at the present cannot vouch for skipped entries before a change of key.
- `emberline act` compares stamps, less waits, to tell whether a stale "open" was given before a "close". A wrong guess can only close the gate or leave it alone.
- The probe of a card does not excuse a full quota.

## The tests

- The fault search has no check for a silenced node. `Agreement::give_up_after` does not bring back forgotten copies, so it may wrongly report a command with no majority, or a gap, as on seed 3 of `GivenUpRevocation`.
- The stories of `go-on` note the voters at 10 s, and on about one seed in seven the view changes just after.
- Three stories fail on some other seeds than theirs, so any change on the air can trip them: `AMinuteOfThreeCommands…` on 4 of 10, `ALoadThatComesAndGoes…` on 1 of 5, and `ABusyMeshOnTheSameChannel…` on 2 of 96. `ACardThatHasStalledBefore…` and `AQuarterOfTheFieldRefills…` are near their limits.
- After a fork by old disks, two fixes keep a refused checkpoint from emptied units, and one may be redundant.
