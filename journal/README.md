# The journal

Each topic tells of one design decision: the problem, the options with their numbers, and what failed. Its figures and words are those of its day.
[Architecture](../docs/maintainers/architecture.md) has the present design, and [performance](../docs/maintainers/performance.md) the present figures.

[bugs/](bugs/README.md) has pages on single bugs, by cause, and [leads.md](leads.md) the suspicions that are still to be tried.

The commits between `65145115` and `56c0dba4` were lost, and the latter holds their sum. So the hashes that topics of that time name do not resolve, and the code of the designs that were tried and reverted then is gone. Their descriptions and figures remain.

Older topics say *parcel* for message, *piece* for fragment, *mark* for watermark, *frontier* for commit point, *lane* for source index, *batch* for generation, *recipe* for coding vector, *plea* for NACK, *round* for collection and *errand* for unicast.

## The order

| topic | verdict |
| --- | --- |
| [Where ordering departs from DRIFT](drift.md) | Lamport clocks that ride on other frames stay. Voters and views are added, so that a dead console cannot stop all. |
| [Checkpoints, and cuts that few nodes can fill](checkpoints-and-cuts.md) | A node enters a new view at once, and takes a checkpoint if it is further behind. |
| [How long to wait for a console](patience.md) | The wait follows measured delays. Each simpler rule stalled longer, or dropped live consoles. |
| [Dropping a dead console quickly](absent-consoles.md) | Its neighbours report it, which halves the stall. The bystanders of a cut gained nothing. |
| [Consoles that keep restarting, or save slowly](failing-consoles.md) | One that has just stalled others waits for admission, and a slow card stamps ahead. |
| [Fields of 50 to 300 hops](width.md) | One measured width drives the waits. Every node sends. Collections on a beat were too slow. |
| [The width, from a flood](width-from-floods.md) | Promises count their hops, so no wait guesses the width. A young line of 113 hops resumes in 50 s for 100. |
| [Batons](batons.md) | Fragments and sweeps of watermarks cross a wide field at a hop a slot. Lines are two to three times as quick, and still miss their targets. |
| [Why sweeps were lost](lost-sweeps.md) | A quarter took themselves for copies, and load bent the routes into loops. Lines gained a tenth, and still miss their targets. |
| [Choosing and replacing voters](choosing-voters.md) | A roll call, then volunteers. Voters stand five hops apart, since at three one blast took most. |
| [Choosing founders, and using their entry once](founders.md) | Up to 31, spread by place. `install` moves the entry, so that it is used once. A drop's first wave can found alone. |
| [What a console may stamp while the order is paused](long-pauses.md) | Stamping stops 18 s after the oldest waiting message. With no such bound, a pause became final. |
| [Thirty days, and the keys of 3,000 units](a-month-and-three-thousand.md) | Only the index of retry keys grows. Provisioning is linear, and group keys make a revocation one page. |
| [Shutting a unit out](revocation.md) | Signed orders in the log, and a wrapped key for each unit. The key changes in 17 to 25 s. |
| [A unit with another history](strays.md) | The side whose order works wins. Before, one stray halted every node in its range. |
| [Ending a drill over the air](new-incident.md) | One signed entry, which counts only at the index that it names. The inbox omits all before it. |
| [Histories are declared, not inferred](declared-histories.md) | One signed record, a frame key for each, and only a working history moves or halts anyone. Own ballots, dead ends and split notices went. |
| [What a new history keeps](what-a-history-keeps.md) | Its first node logs the register's lost records itself, and takes a new key, in the write that begins it. |
| [What passes between two histories](between-histories.md) | No history begins at a side that works, and halted units come back by themselves. Calls are proved under the later key, and letters carry events. |
| [Where the fault model ends](fault-model.md) | Cases that a unit cannot tell from harmless ones are stated limits, with tests of what follows. |
| [Showing that a frame is of this history](badges.md) | The view's name masks part of each tag, and entries come only from the same view. No frame grew. |
| [Dating a command in the order's time](dating-commands.md) | A console counts back as far as the last break, or goes by what it had in order. Without the break, half the storms had a false span. |
| [Ordering the commands that wait through a break](spans-across-a-break.md) | A wide span also carries its times on the console's own clocks. No single start and end could do it. |
| [One account of the seats](account-of-the-seats.md) | Status, sign-off, volunteers and retirement go by the same positive evidence. |

## Disks

| topic | verdict |
| --- | --- |
| [The store: SQLite, and seals](store.md) | SQLite beat LMDB on bytes and on damage. Checksums missed lost commits, so each is sealed. |
| [Writing less: a tail before the tables](card-writes.md) | A batch takes two sectors, where it took six to eight. The relay and the console still miss their limits by 13%. Syncs of 30 ms cost the main job a tenth. |
| [A long log: damage, memory and reads](long-logs.md) | The store writes around damaged entries, and keeps no copy of the retry keys. Damaged records still stop a unit. |
| [Old disks, and cards that lose their last seconds](old-disks.md) | Consoles testify after a power cut. Its quorum of seven was later withdrawn, after forks. |
| [Rebuilding a gap that is in every log](salvage.md) | Consoles keep what they skip. Stops fell from 40 in 1,000 seeds to none. |
| [Verifying a refill, and trusting a copy](log-refill.md) | Each entry carries its hash's low bits, and is delivered at once. The mesh proves an imported copy. |

## Commands

| topic | verdict |
| --- | --- |
| [The log judges retries](log-judges-retries.md) | Every node calls a later try a `repeat`, at any console. Deleting `first_try` failed. |
| [Retries that outlive a console's disk](retries.md) | Superseded by the row above: each console searched the log for its own keys. |
| ["Cancelled" and an old disk](cancellation.md) | A routine command with targets is not sent after a restart, so "cancelled" is prompt and true. |
| [What travels with a command](command-body.md) | A fourth kind of body, with a short head. Only an expiry that the sender chose travels. |
| [Compressing commands](compression.md) | Bare zstd blocks, with a dictionary that is bound to the mesh's id. A zone's commands at a peak take a third of the time. |
| [Packing short commands](packing.md) | Commands wait for company only in a busy or waking mesh. At 100 a second, p99 fell from 130 s to 2.5. |
| [Proofs in a frame that is already full](proofs.md) | A signature where it is free, and else a MAC of five bytes for each target. Eight were too slow. |
| [Judging in the log which command holds](standing.md) | One function of the log, worked out at reading along keys by topic and unit. It replaces the next two rows. |
| [Countermands](countermands.md) | They are derived from the saved book, and logged alone where no urgent entry carries them. |
| [Which of two commands is the older](order-in-doubt.md) | In doubt, only "open" and "stop" are cancelled. A rule without words failed on sirens. |
| [The rule for commands on trial](commands-on-trial.md) | Fifteen wrong answers, nearly all in who counts as one giver and what a count stands for. The code did not shrink. |
| [The last known wrong answers](last-wrong-answers.md) | Five rules were mended, and one caller serves keys and histories. A machine whose clock stands still misleads. |
| [Dating a request to a frozen console](frozen-arrivals.md) | By its first bytes, whatever follows them. |
| [Dating and reading a command at the interface](dating-at-the-interface.md) | Two readings from the client, or a look ten times a second, replace the signals. One strict parser replaces five readers of words. |
| [An order to go on has its own ballot](go-on-own-ballot.md) | It was dropped whole if it lapsed. [Declared histories](declared-histories.md) have replaced it. |
| [Showing that a later view comes from ours](sittings.md) | Each view names its last eight sittings. |
| [Proofs in a successor](inherited-proofs.md) | They were built and undone, since they replayed old commands. |
| [What `provision` must have done](roster-tools-end-with-zero.md) | A zone awaits its units first. A change of key at each retirement was undone. |
| [Keeping how a command ended](endings.md) | Eight bytes outlast the book, so that an expired or cancelled command is never sent later. |
| [Late signatures](late-signatures.md) | At a swap, a console signs for the commands whose MACs the new unit cannot check. |

## The roster and receipts

| topic | verdict |
| --- | --- |
| [The roster is in the log](roster-in-the-log.md) | Only changes go in the log, over a founding roster. One reaches 600 nodes in about 3 s. |
| [Provisioning with the roster in the log](provisioning.md) | Orders need a console, and enrolments do not. A relay's bundle fell from 60 kB to 3.7. |
| [Zones, subjects and finding entries](zones.md) | A zone travels as its name. Entries link back by name, so a filter need not scan. |
| [Any set of units and zones](target-sets.md) | Several zones travel as their members' ids. The roster's kinds say who owes a report. |
| [Two spellings of one name](look-alike-names.md) | `provision` refuses a second spelling. More folding would have changed old commands' targets. |
| [Reading tables](tables.md) | One strict reader finds the delimiter and the header together, and refuses what is ambiguous. |
| [Receipts](receipts.md) | Unicast in free air, and otherwise handed on in own slots. A flood for each broke the budget, and riding on data frames was slow. |
| [A zone answers in waves](zone-waves.md) | Members set out together, and their receipts share frames and replace older ones. It needs no plan, and costs 2.5 times the floor. |
| [Proven receipts, and a nonce for each installation](installation-nonces.md) | A MAC and a nonce replace the hold of 3 s, but for used cards on machines with no serial. Confirming is about 2 s quicker, and still misses its target. |
| [Events](events.md) | One console takes each, and floods signed bulletins. All have it in about 4 s. 200 at once slow commands by a quarter or more. |
| [An event's name, its incident, and a console that could not save it](events-names-and-debts.md) | An event has its unit's present name and the one that the unit knew. Ages, not indexes, tell a drill's events. |
| [Two units with one id](twins.md) | Running twins prove it by answering each other. Nonces were added later. |
| [The table of units](census.md) | A census along a tree, only while somebody looks. An open table breaks the idle bound. |
| [The census keeps what it has acknowledged](census-custody.md) | Slow down, and never drop. A ring of 1,532 is heard whole, where 777 were. |
| [One census](one-census.md) | It is the slot plan's survey too, and copies of an answer end. A long line pays 14 frames a node for 65. Under a hill the plan comes later. |
| [An entry says how its targets were named](wording.md) | A retry is known by its client's words, whatever the roster has become. |

## Time and health

| topic | verdict |
| --- | --- |
| [Mesh time](mesh-time.md) | Every node jumps to any clock that it hears ahead. There is no root. |
| [Named clocks](named-clocks.md) | The order says which clock made each stamp, and an expiry may be `unknown`. This replaced guesses about leaps. |
| [A delivery's age](ages.md) | A stamp's lead is bounded, and a suspend counts. Its trusted time gave way to named clocks. |
| [Expiry on a clock that stops](stopped-clock.md) | A command is dated by its wait on the machine's clock. |
| [Answering only after catching up](catching-up.md) | Every boot treats its disk as old. Its proof by trusted time gave way to named clocks. |
| [A status that is true](true-status.md) | The commit point dates the evidence, and consoles probe neighbours by lot. |

## Slots and the backbone

| topic | verdict |
| --- | --- |
| [Slots: protecting the worst-off listener](slots.md) | Every node owns slots, chosen for the worst-off listener. Prototypes carried 29 a second, against 13 by carrier sense. |
| [Lanes](lanes.md) | At light load forwarders share a cycle of six slots, which halves a flood's time. Lent slots cost more, and neither gains from 6 commands a second on. |
| [Hellos](hellos.md) | Free for 90 s, and then about one in 36 s. The schedule is saved through a power cut. |
| [The backbone](backbone.md) | About 37% of nodes forward. Each thinner variant cost more in misses. |
| [Followers and claims](claims.md) | A swamped node claims ten slots for one supplier. One hilltop fell from 95 s to 2.6, but a strip stays slow. |
| [Doors, high consoles and weak links](doors-and-high-consoles.md) | A crowd leaves slots to its outsiders, and a console on a hill claims some. On weak links bursts pass, except soon after a boot. |
| [Crowds and posts](crowds.md) | Guests from 40 neighbours on. Consoles at a post get reserved slots, and a pool by demand. |
| [Sixty-four live consoles](many-consoles.md) | The limit was the room for links in a hello, and not for watermarks. |
| [Many consoles take turns](turns.md) | A trial, not in the product. In overload 64 consoles stall the order for 4 to 10 s, where it stands for minutes. A lone burst and a neck pay for it. |
| [Weak links](weak-links.md) | Fewer slots and a slower pace carry 8 to 11 a second. Random slots collapse. |
| [Lifelines, the mix window and hills](lifelines.md) | A node behind a faint link gets a few quiet slots. Scattered `sinr` incidents fall from 9.6 s to 6.2. Hills that broadcast confirm later, and lost. |
| [Slots planned from a survey](slot-planner.md) | A disc carries 34 to 38 a second for 33. On `sinr` it gained nothing, and that part is deleted. |
| [Hills](hills.md) | Suppliers agree, plans cover hills, and a light load borrows most of a claim. Incidents fall from 11 s to about 9. Nothing helped `sinr`. |
| [Overload and necks](overload-and-necks.md) | On weak links a queue takes every slot, and carries 10 to 11 a second. The dead give up their slots sooner. A wider claim and a new rule for stale lacks lost. |
| [Idle slots](idle-slots.md) | A node sends in the slots that are idle at a lagging neighbour, so a neck carries 15 to 18 a second, where it carried 0 to 7. A node that gets nowhere goes first at a meeting. An integral term in admission lost. |
| [Bad draws](bad-draws.md) | Reporting jammed slots gained nothing. Each field had a cause of its own. |
| [Nodes that nobody hears](unheard.md) | Dead ends own one slot, and starving nodes speak in a free one. Slow seeds fell from 15 of 80 to 2 of 120. |
| [One scheduler](scheduler.md) | Senders bid with a priority and a patience, in place of two lists kept by hand. |

## Frames and coding

| topic | verdict |
| --- | --- |
| [The nonce and the label](nonce-and-label.md) | The boot and the slot make the nonce, at no bytes and with no disk. |
| [Coding: recoded batches, and how a frame names its mix](coding.md) | Relays mix whatever rows they have, over GF(16), and most factors are implied. |
| [Beliefs, and which batch a slot is spent on](batch-choice.md) | Reports go stale sharply. A second generation is mixed in only where it fits. |
| [A body of 225 bytes in one frame](one-frame.md) | Every other part shrinks, and yields to a long symbol. |
| [Room in a frame: why peaks of real commands were slow](room-in-a-frame.md) | Room mattered more than beliefs. Long fragments get a generation of their own. |
| [Marks on air: exact, in the room that is left](marks-on-air.md) | Counts go as differences from a base, and are never guessed. |

## Load and cost

| topic | verdict |
| --- | --- |
| [Where the time goes](where-the-time-goes.md) | 600 nodes take 13 to 26 times what the radio needs. They wait for clocks and votes, and the tail is a tenth. |
| [Where the time goes on a fire line](where-the-time-goes-on-a-line.md) | 3,000 nodes take 13 to 28 times what the radio needs, and wait for messages and clocks alike. A peak takes a minute. |
| [Slack, batons, waves and necks together](first-changes-together.md) | Ordinary incidents gained 7% at the same cost. The peak costs 9% more, and one a second is 5% slower. |
| [The second set of changes together](second-changes-together.md) | Three a second and the peak are 7 to 8% cheaper, long fields are quicker, and zones confirm sooner. Incidents did not gain, and one overloaded hill collapsed. |
| [Release 4 beside the last release and the first version](release-4.md) | Incidents are 8% quicker at the same cost, and long fields twice as quick. One incident of 72 never finishes, and two take 89 s. |
| [Quiet behind a hop, and eight rules fewer](quiet-hops.md) | Bursts are a tenth cheaper, and the riding ends with its spell. Sweeps cost too much on a disc. The usual incident still misses 4 s. |
| [Slack, leaks, and one account](slack.md) | The counted account and the far witnesses are gone, and busy spells save. Incidents gained 3%, which may be luck. Collections at every load lost. |
| [Holding the cost: one balance, and a price for speed](budget.md) | Neighbours share one balance, which prices only watermarks. Ten of 56 incidents still cost over 0.6. |
| [Admission: one total, shared by water-filling](admission.md) | Consoles share 33 fragments a second, less as the backlog grows. Loops that seek the pace lost. |
| [Congestion: why delivery collapsed, and what keeps it moving](congestion.md) | Slow nodes heard plenty, but little that was new. Each traced cause got a rule. |
| [Hurrying marks at moderate load](hurrying-marks.md) | Other relays send when their watermarks lead. More airtime buys little. |
| [Real commands at 5 to 15 a second](moderate-load.md) | Receipts took whole slots, and mixes were too wide. Four small rules take p99 from 4.5 to 3.9 s. |
| [Borrowed slots](borrowed-slots.md) | A console's first hop made the tail. Consoles may borrow slots in busy air, where unicasts and receipts that do so jam it. |
| [Ordering at light load: rounds of errands](light-load.md) | Flood first, and then collect clocks by unicast. Ordering first lost. |
| [Cheaper collections](collections.md) | A flash of short frames, a tree of consoles, and a wait that follows the balance. |
| [Keeping collections in step](collections-in-step.md) | A fixed beat gained nothing. A collection is within a fifth of its floor, and most targets are missed. |
| [One rule for the starts of collections, and a truer account](rounds-and-the-account.md) | Slow rounds were disagreements about the start, and the consoles sampled the balance badly. The steady targets are still missed. |
| [Why some collections are slow](slow-rounds.md) | Long chains of parents, posts and rival hubs made the tails. The hand-over and the voters' sample of the balance still do. |
| [One counted account for the whole mesh](one-account.md) | Sums go up a tree, and savings shorten the wait, but fresh incidents gained nothing. Also false roll calls in an idle mesh, and slow modems. |
| [Bursts, and the hand-over from collections](bursts-and-collections.md) | Slow rounds were waiting for data. Fragments go alone, watermarks ride from a burst's start, and no round is dropped. |

## Repair

| topic | verdict |
| --- | --- |
| [Spreading notices](notice-gossip.md) | All send at once, and overheard copies silence them. A head start for forwarders was four times slower. |
| [Catching up: checkpoints and coded refill](catch-up.md) | Blocks of 16 entries are coded, and a lone node books slots: 42 to 49 entries a second. |
| [Quicker catch-up](quicker-catch-up.md) | Brief checkpoints, and short gaps go first. A cut at the peak still misses its target. |
| [A region refills as one stream](refill-streams.md) | Nobody borrows slots there, and its consoles wait: about 24 entries a second. Consoles start gently after a power cut. |
| [A heal at the peak made the voters drop live consoles](collapse-after-a-heal.md) | A voter that trails accuses nobody, and the rim leaps with the region: 23 s to 13 on a small field. |
| [Mass reboots](mass-reboots.md) | Reports start at the first unsolved generation, and refill yields to a lagging order. |
| [Many refills at once](mass-refill.md) | Refill pays a price that rises as the air fills. No refill of a quarter of the field fits the budget. |
| [Meshes that never recovered](stuck-meshes.md) | Rare stalls of the fault search, each traced. Equal ranks hid different rows, so reports carry a hash. |

## Clients

| topic | verdict |
| --- | --- |
| [Plans, sectors, warnings and tests](crew-jobs.md) | All are ordinary commands under two subjects, and one reader follows each kind by the log's links. |
| [A crew's jobs, tried from the manual alone](crews-from-outside.md) | Three zones are evacuated in under 20 s. Five answers were wrong, and the worst is a call-off at a cut-off console. |
| [The API's shape](http-api.md) | The body is the command, only success is a 2xx, and a reader is a cursor. |
| [TLS on the API](api-tls.md) | Each node is its own authority, on the same port. |
| [The safe way to read](safe-reads.md) | One judge, a cursor, an inbox and the verdict `unproven`. Signing every broadcast costs too much. |
| [`emberline act`](act.md) | A client in the same program has the rules of the gate and the siren. A swapped gate takes its last position. |
| [The MQTT bridge](bridge.md) | The cursor is kept in a file and at the broker. Senders echo a clock, since MQTT dates nothing. |
| [What the page may say of a command](page-rows.md) | Each press is a new command, and only its row repeats it. |
| [What a tap on the page may do](taps-and-buttons.md) | A tap counts only for what lay under it while it was aimed, and a button only for the units that it showed. |
| [The map and the board](board.md) | Green only for what is known. Links are measured by a census of their own, which takes minutes. |
| [One record of the incident](incident-record.md) | Consoles meet in files, after the event. A command is passed on as a retry, unless that could revive or reorder one. |
| [Times of day and receipts in an export](logbook.md) | Each console dates stamps by its own clock, at no airtime. |
| [When an export is complete](complete-exports.md) | Only with evidence from after its start. |
| [A newcomer's trial, and the operators' manual](newcomer-trial.md) | Every task worked from the manual, but the page took a minute to see units come and go. |
| [`act` decides in one place](act-decides-once.md) | One pure function of the commands, the outcomes and the time. |

## Real links

| topic | verdict |
| --- | --- |
| [Real radios](real-radios.md) | The node's clock runs slower by a whole factor. No hardware was tried. |
| [Radio profiles](radio-profiles.md) | The makers' documents showed both of the manual's set-ups to be wrong. No hardware was tried. |
| [What the inbox owes](inbox-debts.md) | The inbox passes a command that it cannot judge yet, and the reader's cursor remembers it. |
| [An outsider's try of gates and displays](gates-from-outside.md) | What held and what broke on real processes and under a finger, and which limits are only what a unit cannot tell. |
| [Eight faults that other projects met first](outside-finds.md) | Echoes, serial settings, folders in memory, brokers, TAK servers, moved points and slow alerts. `plan` simulates. |
| [IP links](ip-links.md) | Bridges date the far side, and each island collects at its gateway. A linked line of 50 km misses its 5 s. |
| [UDP on real networks](real-networks.md) | Four faults of a modelled switch are cured. Frames are copied only while multicast is held back. |
| [A unit's own commands](own-commands.md) | What `act` needs from its node and the consoles across swaps, downtime and lost histories. |
| [Whether a gate works, and where it stands](unit-condition.md) | A reader of the inbox makes a topic ready, a guess yields to a posted state, and the console judges each topic once. |
| [The wanted command](wanted-command.md) | Every display judges a unit by one command, which the console picks. |
| [Smaller quorums](smaller-quorums.md) | Why some stops stay: their cures would weaken a quorum. |
| [One set of rules for the radio and IP links](carriers.md) | Keys, checkpoints and errands follow the same rules. Each carrier still has its own table of peers. |

## Testing and measuring

| topic | verdict |
| --- | --- |
| [The first version, and the baselines](first-version.md) | MPL is either quick or steady, so both settings are baselines. It carries 5 a second at best. |
| [What a benchmark's commands are](benchmark-load.md) | They carry keys, targets and receipts, and incidents are judged together. |
| [Judging a run](judging-a-run.md) | A node counts if it is connected from the submit until it delivers. |
| [One medium for two kinds of run](medium.md) | One rule of reception serves the disc and `sinr`, in the simulator and the cluster. |
| [Checking the medium against theory and ns-3](medium-validation.md) | It matches theory. It is harsher than ns-3 on collisions, and kinder to a late, strong frame. |
| [Who keeps the time when every node is a process](lockstep.md) | The medium does, in lockstep, with 200 µs of lookahead. |
| [One record from machines that may fail](run-traces.md) | Each process keeps a trace, and a merge replays them. |
| [The simulator's speed](simulator-speed.md) | A sixth was gained, where half was the aim. Reading ahead was removed again. |
| [A strict search again](strict-search.md) | Its remedy had hidden units that stood with no alarm. It also found a stop and a lost "close". The first cure of the stop collapsed an overload. |
| [The fault search](fault-search.md) | It checks every step, reads the disks, and lays traits over a plot. 100,000 passing seeds had missed real bugs. |
| [Checking releases from outside](outside-check.md) | Most wrong answers lay where retries, urgent commands and changes of the roster meet. |
| [The soak on a busy machine](soak-under-load.md) | Its checker blamed the product for the host's stalls. It also showed a least age that was too large, and a slow handshake of clocks. |
| [The audit on a busy machine](audit-under-load.md) | Its clients starved beside their nodes, and four rules blamed true answers. One led to a wrong verdict. |
| [Real processes at size](real-processes.md) | 3,000 on a ring keep one order, and 600 mostly agree with the simulator. The medium's one thread limits real time to about 1,500. |
| [3,000 processes and 64 consoles](three-thousand-processes.md) | A fault at the peak, on one machine of 32 cores. |
| [Tests for the bugs that stay open](open-bug-tests.md) | Each states the promise, and must fail. |
| [Limits are judged over seeds](limits-over-seeds.md) | One table, played on eight seeds. That showed misses which one seed had hidden. |
| [Each special rule, switched off](rules-switched-off.md) | Nearly every large rule gains on its own field. Three went, with 420 lines. A fourth had to come back. |
| [Telling a gain from luck](gain-or-luck.md) | Redraws, retrials and paired intervals. Sixteen pairs show 4% under a steady load, and hardly a fifth on incidents. |
| [A second reading of the replaced tests](replaced-tests.md) | The easings were in tests that kept their names. Two failed once restored. |
| [What the cures cost](cost-of-the-cures.md) | They made an incident 5% dearer and a tenth slower, mostly because new fields stopped settling after 25 s. That is mended. |
| [What the speed work gained](what-the-speed-work-gained.md) | Incidents deliver 14% sooner and confirm 28% sooner, at the same cost. The slowest did not move. |
| [What plans and quick views gained](what-plans-and-quick-views-gained.md) | A dead console stalls about half as long, and scattered `sinr` fields are quicker. The median incident hardly moved, and some got much worse. |
| [Against the last release, the first version and MPL](against-the-last-release.md) | The median of 81 incidents delivers in 5.3 s for 6.8, and confirms in 6.7 s for 11.7. Most targets are missed, and overload on hard ground carries less. |
| [What the cures after 3.0.0 cost](cost-after-3-0-0.md) | The median incident did not change. |
| [The bounds after 3.0.0](bounds-after-3-0-0.md) | A quiet region mostly catches up in time. The cost was not cured, with or without the exact account. |

## The code

| topic | verdict |
| --- | --- |
| [The layers of the core](layers.md) | Moves and renames with identical frames. The watches of voters and the gatherers were not merged. |
| [One order for the core's folders](core-folders.md) | The circles were a few shared types, which moved down. Little else could go with no change of behaviour. |
| [Tooling](tooling.md) | Debian's tools only. Precompiled headers and `-O1` nearly halve a build. |

## Mending release 4.0.0

- [What a unit should be doing](fold.md)
- [A fifth reading of the changed checks](replaced-tests/fifth-reading.md)
- [Judging a late command in short turns](judging-in-turns.md)
- [The tests that the bugs' pages name](replaced-tests/bug-pages.md)
- [Checks that changed with the rules of dating](replaced-tests/dating.md)
- [Checks that changed with the units' rules](replaced-tests/fold.md)
- [Tests changed with the weights of histories](replaced-tests/histories-mended.md)
- [The soak's rules, and patience in mesh time](replaced-tests/soak-and-patience.md)
- [Telling a mesh that works from revoked voters that work](revoked-voters.md)
- [Steady real-time tests](steady-tests.md)
- [A step is as old as its run](steps-as-old-as-their-run.md)
- [Any console asks for the outcomes that it shows](watched-outcomes.md)
- [What the mended histories leave open](what-histories-leave-open.md)
- [When a command was given](when-a-command-was-given.md)
- [Two checks that failed beside the sanitized tests](replaced-tests/two-scenes-under-load.md)
