# Leads for the next testers

The open bugs are the [known issues](../docs/operators/known-issues.md). These are suspicions, most from reading the code, that nobody has yet tried to reproduce. Strike one when it has been tried.

## The order and the disks

- Voters behind a new relay cannot vote until it has run their errands.
- Repeated short outages of a card during a rebuild. Errands during a mass refill, or across a fork.
- The closing of connections at the limit of 960.
- One of the seeds 9411 to 9413 of `cut-at-peak` takes 37 s to catch up, which is not traced or compared with earlier code. A thin field of 40 idles at 0.2 to 0.37 frames a node a second. Watchers once showed six live units as silent after callers restarted.
- The fault search has no check for a silenced node. The stories of `go-on` note the voters at 10 s, and on about one seed in seven the view changes just after. `Agreement::give_up_after` does not bring back forgotten copies, so it may wrongly report a command with no majority. It also calls it a gap when a lost unit hands its own reader the next entry of the given-up log, as on seed 3 of `GivenUpRevocation`. That is no skip.
- A side that went on raises no alarm of a split if the other has revoked all of its units in range. A forged key answer could replay a given-up wrap with a greater number. A given-up order may be logged again without its key.
- After a fork by old disks, a node passes on the first foreign checkpoint in each view. Two fixes now keep a refused one from emptied units, and one may be redundant.
- Whether the voters wait a minute after a power cut for a console that had just signed off. In one try they did not: a relay caught up in 32 s, against 85 s with no sign-off.
- After a power cut, a wiped voter counts as absent until its whole refill ends.
- Under long collection waits, answers to NACKs cost twice as much, so a debt feeds itself. `NackTimer`'s 3 s and admission's 5 s take no account of that wait.
- If `go-on` keeps an order and gives up its pages, and no console is left, a new one may lack the survivors' key.
- Symbols of a checkpoint that is not yet whole are passed on before the order has judged it.
- A card's stalls of over 8 s are not remembered. The count of orders names no history. A lost console whose records were damaged may keep its commands' old indexes.
- Once, 7 s after `go-on` on a slowed radio, a node that had caught up answered `catching_up`. Five more such runs did not. A bounded read gets that code whenever it cannot yet judge an entry.
- A border node may starve the units behind it after `go-on`.
- The hub judges the debt by the consoles' balances, which show 29 on an even field that keeps the bound.
- Three stories fail on some other seeds than theirs, so any change on the air can trip them: `AMinuteOfThreeCommands…` on 4 of 10, `ALoadThatComesAndGoes…` on 1 of 5, and `ABusyMeshOnTheSameChannel…` on 2 of 96. `ACardThatHasStalledBefore…` and `AQuarterOfTheFieldRefills…` are near their limits.
- On another draw, `AfterABurstOfCommandsToAllRelays…` took 248 unicasts for 132, which is not traced. (A twin's alarm that lasted too long was real, and is [fixed](installation-nonces.md#bugs-on-the-way).)

## Commands, zones and receipts

- `Verifier::look_again` walks the rest of the log in one go, which may stall a node.
- An urgent command behind one that is held for a search; stalls of under 250 ms.
- The table of units picks a moved unit's last command by the console's own dates.
- Urgent retries with keys, mixed with held conditions, across restarts. Retries after 4,096 commands on a damaged log.
- An empty folder of the second release with a revised bundle once read `unknown` for a "close" that was sent while it was off.
- Lists of cancelled keys go before their urgent command, and are untried on 600 nodes. A node that starts at the present between two tries that are both on their way calls the second `applies`: see [log-judges-retries.md](log-judges-retries.md).
- One rezoned relay of 12 gave no receipt in 150 s on 300 nodes, after two changes of key. That was before the roster moved to the log. A story of 14 nodes with both changes does not show it.
- Receipts of a zone on 600 real processes.

## The operator's tools

- Mixed interrupted runs of `--replace`, `revoke` and `--rename`.
- A console from an old copy of the register that missed a change of key says first that the mesh is not founded.
- `revoke` under load on 300 nodes or more may need over its default 600 s, and is untried on a log of 72 hours. A console that started at the present cannot vouch for skipped entries before a change of key.
- `go-on`'s advice is not refused at a returning unit that has the alarm of two views.
- Installing from a FAT stick. On FAT or a network share, the register's time of birth may change, and an interrupted `revoke` would then sign its order again.
- The probe of a card does not excuse a full quota.
- After one revocation, a node once said that another network was busy on its channel.
- The installed packages under systemd, where the bridge's service now changes a file's owner.

## Connectors

- Other brokers, and two meshes' bridges that start in the same instant, are untried. With a queue of five at the broker, the bridge came online and sent each repeated message once.
- `emberline act` compares stamps, less waits, to tell whether a stale "open" was given before a "close". A wrong guess, as across a power cut, can only close the gate or leave it alone.
- The gate's mark on its actuator, under systemd.
- Three gaps between sirens were 1.4 to 1.8 s in place of 3, on a loaded machine.
- A siren is silent for the whole of a refill.
- Read, not tried: a command whose sender's `waited_s` spans a step of mesh time, and which then outlives its console's restart, may pass for newer than a unit that was installed during that wait.
