# Bugs by cause

Each page stands under its main cause. The causes are model-labelled, from each page's title and the start of its
account. A page tells of the code as it was then: [the known issues](../../docs/operators/known-issues.md) say what is open.

| cause | pages |
| --- | --- |
| [The console guessed which of two commands was older](#the-console-guessed-which-of-two-commands-was-older) | 69 |
| [A time or an age was guessed](#a-time-or-an-age-was-guessed) | 65 |
| [A socket, proxy, broker or process did not behave as assumed](#a-socket-proxy-broker-or-process-did-not-behave-as-assumed) | 63 |
| [One history was taken for another](#one-history-was-taken-for-another) | 55 |
| [A tool was interrupted, or had an old register or bundle](#a-tool-was-interrupted-or-had-an-old-register-or-bundle) | 53 |
| [A voter or a console was thought to be there, or gone](#a-voter-or-a-console-was-thought-to-be-there-or-gone) | 52 |
| [A unit's program decided twice, late or on too little](#a-units-program-decided-twice-late-or-on-too-little) | 51 |
| [Words or files were read loosely](#words-or-files-were-read-loosely) | 44 |
| [A key or a proof was believed, or doubted, at the wrong time](#a-key-or-a-proof-was-believed-or-doubted-at-the-wrong-time) | 43 |
| [What was unknown or incomplete passed for fine](#what-was-unknown-or-incomplete-passed-for-fine) | 41 |
| [The air starved somebody, or was wasted](#the-air-starved-somebody-or-was-wasted) | 36 |
| [Today's names and zones were applied to the past](#todays-names-and-zones-were-applied-to-the-past) | 35 |
| [The disk failed, or something was told before it was saved](#the-disk-failed-or-something-was-told-before-it-was-saved) | 34 |
| [A log had a gap, or began at the present](#a-log-had-a-gap-or-began-at-the-present) | 29 |
| [A retry was not known for one, or a new command was taken for one](#a-retry-was-not-known-for-one-or-a-new-command-was-taken-for-one) | 27 |
| [A receipt said more or less than had happened](#a-receipt-said-more-or-less-than-had-happened) | 27 |
| [Data of an earlier release meant something else](#data-of-an-earlier-release-meant-something-else) | 22 |
| [A display misled](#a-display-misled) | 15 |
| [The test or the judge was wrong](#the-test-or-the-judge-was-wrong) | 7 |

## The console guessed which of two commands was older

[Dating commands](../dating-commands.md) replaced these rules.

- [An urgent "open" cancelled a newer "close"](a-doubt-cancelled-a-newer-close.md)
- [A receipt said `cancelled` where no urgent command reached](cancelled-at-unreached-target.md)
- [On another disk, the retry of a cancelled "open" followed the urgent "close"](cancelled-command-is-sent-from-another-disk.md)
- [A routine "close" passed a held "open" to a zone](close-passes-held-zone.md)
- [`sign-off --pass-to` leaves a "close" behind a countermanded "open"](countermanded-open-blocks-passing-on.md)
- [A countermanded retry followed the urgent one](countermanded-retry-follows.md)
- [After a console's swap, new commands ended `unsent` for three days](crowded-filter-drops-new-commands.md)
- [A retry was stopped by its date, and its first console then sent it](date-stops-retry-but-not-first-try.md)
- [A zone's "open" followed its sender's "close" at a gate that had joined during a cut](dated-open-reaches-new-member.md)
- [A dated retry follows the urgent command at a third console](dated-retry-follows-at-third-console.md)
- [A dated retry went out before its console had read the urgent command](dated-retry-goes-before-log-is-read.md)
- [A doubt cancelled a newer command](doubt-cancels-newer-command.md)
- [An urgent command that reached nobody cancelled a "close" for another gate](expired-urgent-cancels-unrelated-close.md)
- [With no fault, an "open" followed its sender's urgent "close" at another console](gathered-open-follows-close.md)
- [An heir's urgent command cancelled a newer, passed "close"](heir-cancels-newer-passed-close.md)
- [A passed "close" was cancelled by an older urgent "open"](heir-dates-retry-by-arrival.md)
- [A command that waited for its condition's index followed a later urgent one](held-condition-follows-urgent.md)
- [An "open" that was held up followed its sender's urgent "close" at another console](held-up-open-follows-close-elsewhere.md)
- [A retried urgent "open" was given up for a "lamp on"](idle-retry-is-given-up.md)
- [A late "open" followed an urgent "close" from before a restart](late-open-follows-close-after-restart.md)
- [An "open" that waited outside the queue followed the urgent "close"](latecomer-follows-urgent.md)
- [The retry of a logged urgent command cancelled a newer one](logged-open-cancels-newer-close.md)
- [An urgent command that the log answered at once let an older "open" follow](logged-urgent-overtakes-nothing.md)
- [Urgent commands to other zones cancelled a long command](long-command-cancelled-by-other-zones.md)
- [An urgent command that had waited four minutes followed a newer one](long-wait-cannot-yield.md)
- [An old urgent retry voided a newer urgent command](old-retry-voids-newer-urgent.md)
- [An older urgent command followed a newer one that it could not yield to](older-urgent-cannot-yield.md)
- [An older urgent "open" followed its console's urgent "close"](older-urgent-follows-newer.md)
- [An older urgent command lost targets to a newer one with no retry](older-urgent-lets-newer-pass.md)
- [An older urgent command went whole before the log was read](older-urgent-trusts-yielding.md)
- [After a long cut, an "open" followed its sender's urgent "close"](open-follows-close-after-long-cut.md)
- [A gate opened after an urgent "close" that had expired on its way](open-outlives-urgent-close-that-waited.md)
- [An older "open" reaches a gate that has joined its zone](open-reaches-gate-that-joined.md)
- [An "open" went out after its zone's urgent "close" had expired](open-survives-expired-close-to-zone.md)
- [An "open" that an urgent "close" had countermanded went out after a cut](open-survives-expired-urgent-close.md)
- [An outdated console sent no lists of the keys that it had cancelled](outdated-console-sends-no-key-lists.md)
- [A passed "close" with an overstated wait jumps the heir's "open"](overstated-passed-close-jumps-open.md)
- [`--pass-to` lost the countermand of a command that was retried already](pass-to-drops-marks.md)
- [`--pass-to` sent an older urgent "open" after its "close"](pass-to-sends-older-urgent.md)
- [An "open" that was passed on followed its sender's urgent "close"](pass-to-strips-date.md)
- [A passed "close" jumped an older "open" at the heir](passed-close-jumps-heirs-open.md)
- [A passed "close" went before an older "open" that stayed behind](passed-close-passes-open-that-stays.md)
- [A command that was passed on was refused, or called cancelled](passed-command-denied.md)
- [A command was lost at targets that no urgent command named](remainder-swallowed.md)
- [What was left of an urgent command voided a retry that it did not meet](rest-of-urgent-voids-unrelated-retry.md)
- [A restart made an urgent command forget what it overtook](restart-forgets-countermand.md)
- [A retried urgent "stop" was given up with no fault](retried-stop-is-given-up.md)
- ["open" to a zone followed an urgent "close" to a new member](routine-follows-urgent.md)
- [A command with two actions follows the urgent one that countermands its second](second-action-follows-urgent.md)
- [After a short freeze, an urgent "close" was void at all its gates](short-freeze-voids-whole-close.md)
- [A "sound" still cancelled a "close"](sound-cancels-close-by-other-routes.md)
- [A zone's "sound" cancelled its gates' "close" unless a member was a known siren](sound-cancels-close-without-known-siren.md)
- [A zone's urgent "sound" cancelled its gates' "close"](sound-cancels-close.md)
- [After a zone's "sound", its "close" did not countermand an expired "open"](sound-covers-for-close.md)
- [At a third console, a zone's "sound" stops a retried "open"](sound-stops-retried-open.md)
- [After a freeze, an older "open" still followed an urgent "close"](thaw-puts-old-open-after-close.md)
- [One drone in a zone let its "sound" or "stop" void its "close"](third-kind-costs-zone-its-close.md)
- [Two urgent retries in a row lost a zone's "close" at all its gates](two-retries-void-whole-close.md)
- [An undated "open" from a broker followed an urgent "close"](undated-open-follows-urgent-close.md)
- [An undated urgent "close" from a broker spared an older "open"](undated-urgent-spares-open.md)
- [An urgent command to another zone overrode a zone's "close"](unrelated-urgent-command-overrides-a-zone.md)
- [An urgent command to one zone cancelled a command to another](urgent-cancels-other-zone.md)
- [With an outdated roster, urgent commands expired behind routine ones](urgent-close-expires-behind-routine.md)
- [A short urgent command lost its signature](urgent-loses-signature.md)
- [An urgent command got 429 while 448 routine requests waited](urgent-refused-behind-waiting-requests.md)
- [The retry of a delivered urgent command cancelled a newer one](urgent-retry-cancels-newer.md)
- [An urgent try was taken for a retry, or for none](urgent-retry-misdated.md)
- [An urgent command that another console sent named nothing](urgent-sent-elsewhere-names-nothing.md)
- [A zone's urgent "stop" cancelled its gates' "close"](zone-stop-cancels-close.md)

## A time or an age was guessed

- [A command that was not yet in order passed for later than a new folder](backlog-passes-for-after-installation.md)
- [A read with a limit hung at a node that had restarted out of reach](bounded-read-hangs.md)
- [A power cut did not count as waiting](bridge-clock-stood-still.md)
- [A copied or edited cursor file made waiting commands fresh](bridge-copied-cursor.md)
- [A bridged command that waited for a frozen console counted as new](bridge-frozen-node.md)
- [The bridge did not count a pause between dating a command and sending it](bridge-misses-pause-while-sending.md)
- [A new gate ignored a bridged "close", in silence](bridged-close-passes-for-before-installation.md)
- [A broadcast that waited through a cut passed for live](broadcast-after-pause-passes-for-live.md)
- [A broadcast's age left out its wait](broadcast-age-omits-waited.md)
- [A node could say that it had caught up too soon](caught-up-too-soon.md)
- [A "close" of unknown age still expires while `act` is down](close-of-unknown-age-expires-unseen.md)
- [A "close" of unknown age expires behind a move](close-of-unknown-age-expires.md)
- [After a power cut, the gate obeyed a fresh "close" 10 s late](close-waits-behind-old-expiry.md)
- [One console's restart made earlier commands read expired everywhere](console-restart-expires-everything.md)
- [A console with a dead modem and a working link showed every unit as unknown](dead-modem-hides-units.md)
- [A relay that rebooted and died left a cut-off gate without ages for good](dead-witness-leaves-a-gap-in-ages.md)
- [A late command with the default expiry is not marked `expired` (no fault)](default-expiry-does-not-travel.md)
- [An urgent "close" expired at the age of one second](doubt-expires-urgent-close.md)
- [An expiry that could not be judged held every later command back](doubted-expiry-holds-later-commands.md)
- [A live command read `expired` while the simulated medium was away](expired-without-medium.md)
- [A command of a new folder's first 2 s reads `before_installation` (open)](first-seconds-pass-for-before-installation.md)
- [A fresh "close" expired, since a goodbye followed it](followed-request-is-misdated.md)
- [A follower at a restarted node was told that a live command had expired](follower-reads-false-expired.md)
- [A request that reached a frozen console counted as new at the thaw](frozen-console-takes-old-request-as-fresh.md)
- [A thawed node obeyed an "open" that was 69 s old](frozen-node-taken-for-restarted.md)
- [On a slow radio, a live command read as two minutes old](gate-refuses-live-open-on-slow-radio-at-the-node.md)
- [The example gate waited for an age that a "close" never uses, and opened late](gate-waits-for-the-age-of-a-close.md)
- [The hand-off gave up too soon on a slowed radio](handoff-on-slowed-radio.md)
- [The wait for a condition's index was left out of the age](held-condition-looks-too-young.md)
- [A command outlived its expiry while it waited for its condition's index](held-condition-outlives-expiry.md)
- [Someone with no key could make entries look younger](late-relay-gives-old-time.md)
- [A leap that only one disk knew of expired later commands everywhere](leap-on-one-disk-expires-commands.md)
- [A leap of mesh time while the field booted misled a new or rezoned gate](leap-while-field-boots.md)
- [A broadcast that outlived its console's boot is older than any folder](leftover-broadcast-has-no-wait.md)
- [A leftover urgent command passed for later than a gate that was installed after it](leftover-passes-for-after-installation.md)
- [A long expiry ended early](long-expiry-ends-early.md)
- [A command that had waited over 254 s read `expired`](long-wait-reads-expired.md)
- [A frozen node and a restarted medium gave ages that were too small](new-medium-takes-stale-time.md)
- [After a leap that only one disk knew of, restarted relays never caught up](no-time-after-a-leap-on-one-disk.md)
- [A fresh "close" in a pipeline expired at a frozen console](pipelined-close-expires.md)
- [A command between two requests to a frozen console went out after its expiry](pipelined-command-outlives-expiry.md)
- [A state's age leaves out a power cut](power-cut-makes-state-young.md)
- [A restarted console called a live command expired for a few seconds](restarted-member-reads-false-expired.md)
- [A restarted relay read `expired` for commands with a year to live](restarted-relay-reads-false-expired.md)
- [A returning console dated entries too early, and did not mark them](returning-console-misdates-entries.md)
- [A returning console moved mesh time on, and sirens sounded 30 s early](returning-console-shifts-time.md)
- [A console or voter that returned long after a leap voided all ages](returning-member-voids-ages.md)
- [A relay that had missed a leap made an expired command read as live](returning-relay-hides-power-cut.md)
- [A rezoned unit missed a "close" to its new zone, when mesh time leapt](rezoned-unit-misses-close-after-leap.md)
- [A stall of 0.6 s made a gate refuse a fresh "open"](short-stall-costs-age.md)
- [A suspended console never passed its event on](sleeping-console-keeps-event.md)
- [Behind a proxy that is always slow, the bridge's expired "open" is fresh](slow-proxy-makes-open-fresh.md)
- [On a slowed radio, every time of day was too early](slow-radio-misdates-entries.md)
- [A stalled proxy makes a dated "open" fresh](stalled-proxy-makes-open-fresh.md)
- [A command from just before a unit's installation was not marked](stamp-lead-hides-before-installation.md)
- [A node that thawed under a new medium took its sleep for nothing](thawed-node-forgets-its-sleep.md)
- [On a simulated medium, a thawed node calls a live command expired](thawed-node-reads-expired.md)
- [On a slowed radio, a time of day was late by its stamp's lead](time-of-day-counts-lead.md)
- [The goodbye of TLS made an expired command fresh](tls-goodbye-makes-command-fresh.md)
- [Anyone on a UDP link could push mesh time on](udp-age-is-not-authenticated.md)
- [An undated "open" is never answered](undated-open-never-answered.md)
- [An unplugged modem made live entries read expired](unplugged-modem-expires-close.md)
- [An unsent command was dated 1970](unsent-command-dated-1970.md)
- [A swapped gate opened on a command from before its installation](waited-command-passes-for-new-after-leap.md)
- [A command that waited at its console passed for later than its target's installation](waiting-command-passes-for-after-installation.md)

## A socket, proxy, broker or process did not behave as assumed

- [A failed move was reported as done](act-failed-move-done-without-sigchld.md)
- [A frozen node held up "close" for a minute](act-frozen-node-held-up-close.md)
- [One bad hand-off ended its console](blank-subject-ends-console.md)
- [A broker whose last save predated the bridge left a gap](bridge-broker-crash-gap.md)
- [A crashed broker brought a finished "open" back, and it was sent again](bridge-broker-crash-repeats-command.md)
- [A crashed broker brought a refused "open" back, and it was sent](bridge-broker-crash-sends-refused.md)
- [The bridge ended when nobody read its output](bridge-ends-on-closed-pipe.md)
- [Behind nginx, the bridge ended when its node restarted](bridge-exits-behind-nginx.md)
- [The bridge loses a refusal](bridge-loses-refusal.md)
- [After an outage, only 100 commands were told their outcome](bridge-lost-answers.md)
- [The bridge stayed online beside a frozen node](bridge-online-beside-frozen-node.md)
- [After a run under sudo, the bridge's service could not start](bridge-service-after-sudo.md)
- [A bridged command got no last answer after its console was emptied](bridge-silent-after-console-is-emptied.md)
- [On a full card, one command silenced the bridge](bridge-silent-on-full-card.md)
- [Sixty commands at once on a slow card cost the bridge its connections](bridge-starves-itself-on-a-slow-card.md)
- [A steady stream through a distant broker was dropped as run out](bridge-steady-stream.md)
- [With a broadcast address or a list, a node stayed deaf after its adapter was reset](broadcast-deaf-after-adapter-reset.md)
- [A broker's crash lost events](broker-crash-lost-events.md)
- [The certificate misses a forwarded address](certificate-misses-forwarded-address.md)
- [The certificate misses an IPv4 address of an IPv6 socket](certificate-misses-ipv4.md)
- [`GET /v1/commands` broke off under load](command-list-breaks-off.md)
- [Refused conditions held an urgent "close" until it expired](conditions-hold-bridge.md)
- [Whoever reached the API could use up its connections](connections-without-a-token.md)
- [Behind nginx, a read that was cut off passed for the whole](cut-read-passes-behind-nginx.md)
- [A damaged cursor file stopped the bridge at every start](damaged-cursor-stops-bridge.md)
- [With a standard stream closed, messages went into the export](export-takes-in-messages.md)
- [A distant broker held an event for minutes](far-broker-holds-event.md)
- [Behind nginx, a follower ended when its node restarted](follow-ends-behind-nginx.md)
- [A follower printed entries below `--from`](follow-forgets-from.md)
- [`log --follow --tail` dropped its tail](follower-drops-its-tail.md)
- [A follower could sleep through the write that it waited for](follower-misses-its-wake-up.md)
- [A follower that half-closed and then left kept its place for a minute](half-closed-follower-keeps-its-place.md)
- [A reader that closed its sending half was cut off](half-closed-reader-is-cut-off.md)
- [An answer that was cut short passed for the whole log](handoff-cut-short-read.md)
- [One start without --commands erased waiting commands](log-only-bridge-erases-waiting-commands.md)
- [A bridge without --commands filled the queue for commands](log-only-bridge-fills-command-queue.md)
- [A console with a slow card froze while it made its logbook](logbook-freezes-console.md)
- [Twenty long messages made the bridge deaf](long-messages-deafen-bridge.md)
- [MQTT hides a wait before or behind the bridge, and a full broker's drops (open)](mqtt-hides-waits-and-drops.md)
- [The page did not work through a proxy](page-refused-behind-proxy.md)
- [A token in base 64 locked the page out](page-refuses-base64-token.md)
- [The Python client refuses a node's own folder](python-client-refuses-lan-folder.md)
- [A request that came as its time ran out kept its place for good](reader-places-leak.md)
- [Many readers of the log took a console off the air](readers-deafen-node.md)
- [A MeshCore modem that restarted was not tuned again while it heard strangers](restarted-modem-stays-off-channel.md)
- [A linked broker passed an old retained "open" on as new](retained-command-comes-through-linked-broker.md)
- [`revoke` ran for far longer than its `--timeout`](revoke-outlasts-its-timeout.md)
- [The clients refused a second address in one subnet](second-address-is-not-this-machine.md)
- [Behind nginx, a part of the log passed for the whole](short-log-passes-behind-nginx.md)
- [While the name server was silent, no peer was dialled](silent-name-server-blocks-peers.md)
- [A slow follower never saw how some commands ended](slow-follower-misses-newest-state.md)
- [A slow link was given up again and again](slow-link-is-given-up.md)
- [After a burst, an old "open" followed a later "close"](stale-open-after-burst.md)
- [An old "open" followed a later "close", as fresh](stale-open-follows-close.md)
- [A node froze at its next log line if nobody read them](stalled-log-reader-freezes-node.md)
- [The status stayed online after a power cut](status-stays-online.md)
- [A warning of the store was printed among the entries](store-warning-lands-in-stdout.md)
- [A swapped siren neither runs nor answers an earlier "stop"](swapped-siren-ignores-stop.md)
- [TAK's plain text left by the uplink](tak-leaves-by-wrong-network.md)
- [One command moved a gate in two meshes](two-meshes-share-one-command-topic.md)
- [Two refusals and a restart voided the commands that waited at the broker](two-refusals-void-waiting-commands.md)
- [A multicast node was deaf after its adapter was reset](udp-deaf-after-replug.md)
- [Hosts that were off silenced the others in a list](udp-list-with-dead-hosts.md)

## One history was taken for another

[Declared histories](../declared-histories.md) replaced most of these rules.

- [After a split, a bridge with `--from` published nothing below that index](bridge-keeps-from-of-given-up-history.md)
- [A condition named an index of a history that was given up](condition-outlives-given-up-history.md)
- [A unit that returned after go-on halted the mesh](console-back-after-go-on-halts-mesh.md)
- [An emptied unit's applications skipped the new history](cursor-outlives-given-up-history.md)
- [A damaged console confirmed a given-up "close"](damaged-console-confirms-lost-close.md)
- [Emptied units waited minutes to join after a split](dead-end-outlives-its-split.md)
- [A card from a drill with `go-on` gave the mesh its key and its log](drill-with-go-on-captures-mesh.md)
- [A drill's "done" confirmed a real "close"](drills-done-confirms-real-close.md)
- [A `go-on` at a voter that then died locked the majority out](dying-survivor-locks-voters-out.md)
- [Beside another mesh, an emptied relay flaps between two keys](emptied-relay-flaps-between-keys.md)
- [An emptied unit carried a drill's event into the real mesh](emptied-unit-carries-strays-event.md)
- [An emptied unit took the history that go-on gave up](emptied-unit-takes-given-up-history.md)
- [A card that was forgotten after a drill stopped the restored mesh](forgotten-card-stops-mesh.md)
- [The forks that remain](forks-that-remain.md)
- [The key of a given-up revocation spread without its order](given-up-key-spreads.md)
- [A revocation that `go-on` gave up came back with its old index](given-up-revocation-rewrites-verdicts.md)
- [`go-on` at a halted node called going on safe](go-on-at-halted-node-says-safe.md)
- [go-on discarded a majority that answered](go-on-discards-answering-majority.md)
- [A corrected go-on was ignored](go-on-ignored-after-clock-step.md)
- [A mistaken go-on drew the running mesh into its view](go-on-length-counts-pending-commands.md)
- [Going far back replays an old "close"](going-far-back-replays-close.md)
- [The right side stayed halted](halted-remedy-does-not-work.md)
- [A held sector was free in a successor mesh](handoff-after-successor.md)
- [An inherited "close" was never carried out](inherited-close-not-carried-out.md)
- [A relay from the burnt side halted the mesh](later-view-after-go-on-halts-mesh.md)
- [An IP link brought a given-up key](link-brings-given-up-key.md)
- [A gateway gave out the checkpoint of a history that was given up](link-gives-given-up-checkpoint.md)
- [A relay that had a needless `go-on` captured emptied units](lone-go-on-captures-emptied-units.md)
- [A gate that was lost at `go-on` confirmed a command that it never got](lost-gate-confirms-new-command.md)
- [Survivors that fetched for ever](lost-holders.md)
- [The mesh handed emptied relays the history that it had refused](mesh-echoes-refused-checkpoint.md)
- [A working mesh took the key of a drill from a forgotten card](mesh-takes-strays-key.md)
- [Nobody caught up beside a relay that had gone on alone](needless-go-on-stops-catch-up.md)
- [Relays that had a needless `go-on` never rejoin](needless-go-on-strands-relays.md)
- [No new console could join after `go-on` had given up a change of key](new-console-deaf-after-given-up-key.md)
- [A receipt crossed a fork that old disks had caused](receipt-crosses-a-fork.md)
- [A new unit delivered a drill's commands](refill-from-a-stray.md)
- [Emptied relays went back to the wrong side of a split](refused-checkpoint-is-passed-on.md)
- [A sound mesh that refused a needless order to go on stopped for good](refused-go-on-stops-sound-mesh.md)
- [A relay switched to the key of a lost order](relay-switches-to-wrong-key.md)
- [A gate that was restored from a copy took a stray's key](restored-unit-takes-strays-key.md)
- [Relays took 70 s to rejoin after the voters' cards were restored](restored-voters-shun-relays-for-a-minute.md)
- [Two orders to go on at a cut-off part halt the running mesh](second-go-on-halts-running-mesh.md)
- [A unit that missed `go-on` takes given-up commands from a lost unit](sleeper-takes-given-up-commands.md)
- [Two sides of a split met over an IP link with no alarm](split-over-link-raises-no-alarm.md)
- [A split raises no alarm if the lost side has changed its key](split-with-another-key-raises-no-alarm.md)
- [A stray whose order had just stopped halted a sound relay](stopped-stray-halts-a-relay.md)
- [A stray whose only peer had started at the present joined the mesh](stray-beside-late-starter-does-not-halt.md)
- [A unit from the dead voters' side halted the mesh one view later](stray-view-halts-mesh-later.md)
- [After a true `go-on`, a stray's events reached the mesh](strays-event-crosses-go-on.md)
- [A relay that returned beside strays forked the mesh's log](strays-frames-decoded.md)
- [A successor replayed old commands](successor-replays-old-commands.md)
- [A second `successor` kept the other side of a fork](successor-rerun-keeps-other-fork.md)
- [A successor swallowed the repeat of a "close" that nobody would carry out](successor-swallows-repeat.md)
- [An unfinished go-on locked the voters out](unfinished-go-on-locks-voters-out.md)

## A tool was interrupted, or had an old register or bundle

- [`--add-authority` shut out a console that had been added](added-console-shut-out-by-add-authority.md)
- [An added relay was never shown as silent](added-relay-is-never-silent.md)
- [Another node's bundle overwrote one with a damaged file](damaged-bundle-is-not-kept.md)
- [A mesh whose founders were replaced one by one never began](founders-replaced-singly.md)
- [`go-on` dropped a gate that was added with no console](go-on-forgets-an-added-gate.md)
- [Half of an interrupted `--rename` came into force with the next `revoke`](half-a-rename-counts.md)
- [`install` gave up entries past a gap](install-missed-entries-past-a-gap.md)
- [`install` passes over a data folder that has moved](install-misses-moved-folder.md)
- [`install` misses a data folder that is elsewhere](install-misses-other-folder.md)
- [install refused the bundle of the recipe for an old register](install-refuses-recipes-bundle.md)
- [`install` wanted the inherited log for good](install-wanted-inherited-log-for-good.md)
- [After an interrupted import under sudo, the service could not start](interrupted-import-locks-node-out.md)
- [An interrupted `install` spoilt the kept bundle](interrupted-install-spoils-kept-bundle.md)
- [Commands committed in the middle](interrupted-provision-drops-zones.md)
- [An interrupted `--rename` did not list its bundles](interrupted-rename-hides-bundles.md)
- [An interrupted `--replace` left an order that the register lacked](interrupted-replace-leaves-unsaved-order.md)
- [An interrupted `successor` left no log](interrupted-successor-has-no-log.md)
- [A lost `names.json` passed for an empty roster](lost-names-file-is-an-empty-roster.md)
- [Mending a bundle brought a leaked token back](mending-a-bundle-brings-old-token-back.md)
- [An old backup led to a second authority](old-backup-advice-makes-second-authority.md)
- [An old copy of the register's whole folder wrote stale zones and keys](old-folder-writes-stale-zones.md)
- [A console from a register with no authority had no alarm](old-register-console-has-no-alarm.md)
- [An installation brought a leaked token back](old-token-works-again.md)
- [provision overwrote a revocation](provision-overwrites-revocation.md)
- [A register that was ahead of its mesh could never revoke again](register-ahead-after-go-on-cannot-revoke.md)
- [Installing one console's bundle revoked another](rename-revokes-working-console.md)
- [`--rename` passed over a gate that was replaced after the backup](rename-skips-replaced-gate.md)
- [A change passed over the bundles that it should have written](rename-without-bundles-does-nothing.md)
- [Replacing a console that a restored register took for revoked changed no key](replace-after-restore-spares-lost-spare.md)
- [A replacement before the first start left too few founders](replace-before-founding-never-founds.md)
- [An old register made the thief's keys again](replacement-gets-stolen-keys.md)
- [The recipe for an old register put a void bundle on a working console](restore-recipe-revokes-working-console.md)
- [A founder's entry from a backup founded a second order](restored-founder-entry.md)
- [A restored register could not retire a unit that was not on yet](restored-register-cannot-retire.md)
- [A restored register hid a stale zone](restored-register-hides-stale-zone.md)
- [After a restore, a replaced unit that 2.0.0 had added kept the key](restored-register-misses-a-displaced-unit.md)
- [A restored register left an added gate out of its zone](restored-register-omits-a-zone.md)
- [A restored register made every console outdated](restored-register-outdates-every-console.md)
- [After a restored register, a console refused names for good](restored-register-refuses-names-for-good.md)
- [A restored register counted roster revisions again](restored-register-repeats-roster-revision.md)
- [A restored register passed over a gate that moved back](restored-register-skips-gate-that-moves-back.md)
- [After `--update-register`, `revoke` took a replaced relay for revoked](revoke-after-update-signs-nothing.md)
- [With an old register, `revoke NAME` shut out the name's former holder](revoke-by-old-name.md)
- [After a restore, `revoke` took a new theft for a repeat](revoke-signs-nothing-after-restore.md)
- [revoke signed nothing on a restored register](revoke-signs-nothing.md)
- [A second successor lost accepted commands](second-successor-lost-entries.md)
- [A spare console from a lost order sent forged commands with no alarm](spare-console-keeps-void-pair-key.md)
- [`successor`, run again, ignored its options](successor-again-ignores-options.md)
- [successor dropped the slow-down](successor-drops-slowdown.md)
- [A successor lost an event that waited at its unit](successor-drops-waiting-event.md)
- [--update-register dropped a revocation](update-register-drops-revocation.md)
- [`--update-register` made a relay the console that it once was](update-register-makes-relay-a-console.md)
- [`revoke --update-register` called a console "STILL IN" that was out](update-register-says-still-in.md)

## A voter or a console was thought to be there, or gone

- [A saved proposal looked unfillable](a-saved-proposal-looked-unfillable.md)
- [Volunteers that were off got seats](absent-volunteers-are-seated.md)
- [The voters did not wait for a console that was added later](added-console-forks-after-power-cut.md)
- [A voter in a restart loop kept a dead one seated](crash-looping-voter-blocks-replacement.md)
- [The last of twelve consoles took 84 s to notice a cut](cut-off-console-notices-late.md)
- [Voters gave up their seats to a dead stand-in](dead-stand-in-takes-the-seats.md)
- [With no console admitted, a dead voter shows late](dead-voter-shows-late-with-no-console.md)
- [A power cut in a mesh's first minutes cost over two minutes](early-power-cut-waits-two-minutes.md)
- [A far console was back in time, and heard too late](far-console-misses-the-wait.md)
- [A far console's accepted command was lost](far-evidence-came-too-late.md)
- [Power that flickered lost an accepted command](flicker-after-power-cut-loses-accepted.md)
- [Power that flickered stopped the mesh](flicker-after-power-cut-stops-mesh.md)
- [Founders that were off got seats](founders-off-are-seated.md)
- [A `go-on` against half of the voters could seat a dead one in their place](go-on-against-half-seats-a-dead-voter.md)
- [Status and go-on named the wrong voters](go-on-names-nobody-and-says-safe.md)
- [go-on named running voters](go-on-names-running-voters.md)
- [go-on refused to go on without voters that were dead](go-on-refuses-for-dead-voters.md)
- [`revoke` or a power cut just after swaps stopped a small mesh](key-changes-before-seats-pass.md)
- [Four of seven voters paused for good, just after the founding](late-founder-is-a-fourth-absence.md)
- [With no voter left after a power cut, nothing named them](lost-voters-never-named-after-restart.md)
- [With nine voters, a sign-off called no roll](ninth-voter-signs-off-unchecked.md)
- [With no console admitted, dead voters never showed](no-console-hides-dead-voters.md)
- [With no console on, a sound mesh reported a pause](no-console-sound-mesh-says-paused.md)
- [A node with no radio was made a voter before those with one](node-with-no-radio-gets-a-vote.md)
- [In a fire, the most patient voter held up the order](patient-voter-holds-up-a-fire.md)
- [A power cut after a change of console forked the log](power-cut-after-shift-change-forks.md)
- [Dead boots got seats after a power cut](power-cut-seats-dead-boots.md)
- [A relay in a console's place lost its seat](relay-in-a-consoles-place-lost-its-seat.md)
- [`revoke` after swaps stopped a small mesh](replaced-voters-keep-their-seats.md)
- [A restart made dead voters count as spare](restart-counts-dead-voters.md)
- [A restarting console held the others up](restarting-console-holds-mesh-up.md)
- [A restarting voter hid the dead ones](restarting-voter-blocks-replacement.md)
- [A retired unit kept its seat](retired-unit-keeps-its-seat.md)
- [A retirement relied on a console that had signed off](retirement-relied-on-a-signed-off-console.md)
- [`revoke` could stop a small mesh](revocation-leaves-no-quorum.md)
- [`revoke` never ended while a console had signed off](revocation-waits-for-signed-off-console.md)
- [`revoke` of two voters unseated the live one, and kept the lost one](revoke-keeps-the-lost-voters-seat.md)
- [`revoke` stops a small mesh whose replacements are off again](revoke-while-replacements-are-off.md)
- [A revoked voter in reach kept the key while other voters were off or signed off](revoked-voter-in-reach-keeps-the-key.md)
- [In a mesh of two, a replacement gets no seat](seat-of-two-does-not-pass.md)
- [A second copy stopped a mesh of two](second-copy-stops-two-units.md)
- [Voters notice a second power cut only after their wait](second-cut-is-noticed-late.md)
- [sign-off let a needed voter go](sign-off-overlooks-dead-voter.md)
- [Signing off stopped a small mesh](sign-off-stops-small-mesh.md)
- [A console was admitted after it had signed off](sign-off-while-joining.md)
- [A console that had signed off took a seat](signed-off-console-takes-a-seat.md)
- [Voters that never came back counted as spare](spare-voters-overstated.md)
- [A strip of 41 hops resumed 128 s after a power cut](strip-resumes-after-two-minutes.md)
- [Three old disks forked the log](three-old-disks-fork.md)
- [A voter that died as the consoles went off was replaced late](voter-replaced-late-after-shift.md)
- [At light load, each voter's restart forced the view's end](voter-restart-forces-view.md)
- [Status named no wiped voter](wiped-voters-are-not-named.md)

## A unit's program decided twice, late or on too little

- [`act` refused the commands of a topic that had yet to start](act-refused-commands-of-topic-yet-to-start.md)
- [A restart let a timed "open" come late](act-restart-let-timed-open-come-late.md)
- [`act` was stopped by the state of its folder](act-stopped-by-its-folder.md)
- [A "stop" that was followed at once ended nothing](act-superseded-stop-ended-nothing.md)
- [A timed "close" waited twice](act-timed-close-waited-twice.md)
- [`act` took another reader's report for its own](act-took-anothers-report-for-its-own.md)
- [A boot drops a "close" that awaits its proof](boot-drops-awaited-close.md)
- [A "close" expires while `act` is down](close-expires-while-act-is-down.md)
- ["close" was dropped for a command that was never carried out](close-lost-to-later-command.md)
- [A saved "close" waited for as long as the mesh was paused](close-waited-for-good.md)
- [A "close" waited behind the gate's old reports](close-waits-behind-old-reports.md)
- [A swapped gate let a signed "close" expire behind an unproven command](close-waits-behind-unproven-command.md)
- [A "close" that came in time expired behind a move](command-expired-behind-move.md)
- [Some commands were never answered](commands-never-answered.md)
- [A gate stays open though its last command is "close"](cursor-has-passed-last-close.md)
- [A damaged entry that `act` has read holds up a later "close"](damaged-open-holds-up-close.md)
- [A shared "close" is done without a topic that has never started (open)](done-without-unstarted-topic.md)
- [A siren's "stop" is dropped after its node was emptied](emptied-node-drops-stop.md)
- [A move that is ended leaves its pin driven](ended-move-leaves-pin-driven.md)
- [A gate stays open after `go-on` if its "close" had failed](failed-close-is-not-retried.md)
- [The next command hides a failed "sound" at a gate](failed-sound-at-a-gate-is-hidden.md)
- [An expired command superseded a valid "close"](gate-drops-close-for-expired-close.md)
- [The gate's controller ended at every start](gate-exits-without-state.md)
- [The example gate failed a "close" with an hour to live after a minute of doubt](gate-fails-a-close-after-a-minute-of-doubt.md)
- [A gate held a "close" for as long as the order was paused](gate-holds-close-while-mesh-is-paused.md)
- [The gate held a live "close" behind another console's late broadcasts](gate-holds-live-close.md)
- [An old move ended after a confirmed "close"](gate-keeper-dies-with-gate.md)
- [A motor ran on after "done", and opened the gate after a confirmed "close"](gate-move-outlives-done.md)
- [An actuator outlived the gate's controller](gate-orphaned-actuator.md)
- [An open gate was reported as closed](gate-power-cut-in-move.md)
- [A restarted gate acted on an old view of the log](gate-rereads-whole-log.md)
- [An "open" that the gate refused still voided a later "close"](gate-stale-open-blocks-close.md)
- [A "close" waited behind an expiry that its node could not judge](gate-takes-doubt-for-outage.md)
- [An ignored command drops a timed "close"](ignored-command-drops-timed-close.md)
- [One topic confirmed, and vouched, for another](one-topic-spoke-for-another.md)
- [A gate that had opened reports "too old"](opened-gate-says-too-old.md)
- [Another reader made the gate fail a "close" whose time could not be up](other-reader-fails-timely-close.md)
- [Another topic's command drops an "open"](other-topic-drops-open.md)
- [A gate took its position only at some later event](position-restored-late.md)
- [A refused "open" was obeyed at the next start](refused-open-after-full-card.md)
- [A safe event happens twice](safe-event-repeats.md)
- [A siren sounded late, and reported "done"](siren-late-on-slow-card.md)
- [A siren sounded twice](siren-sounded-twice.md)
- [A siren said "too late" before its time](siren-too-late-before-its-time.md)
- [A siren that did sound says "too late"](sounded-siren-says-too-late.md)
- [Start times were misjudged in four ways](start-times-misjudged.md)
- [A topic that has just started refuses another's command](starting-topic-refuses-anothers-command.md)
- [A swap loses a timed "close" that has an expiry](swap-loses-timed-close.md)
- [A swapped gate obeys an "open" that was refused](swap-obeys-refused-open.md)
- [A timed "close" is misjudged across a lost history](timed-close-across-lost-history.md)
- [A timed "open" ran at a gate that had just been cut off](timed-open-at-cut-off-gate.md)

## Words or files were read loosely

- [Case mattered outside A to Z](accented-names-keep-case.md)
- ["valve -10" set the valve to 10](act-number-lost-sign-and-point.md)
- ["open gate-2=600" opened at once](act-position-ignored-start-time.md)
- [`act` split an argument in brackets](act-split-bracketed-arguments.md)
- [The program got another word than was declared](action-respelled.md)
- [`urgent=` with no value made a command urgent](blank-urgent-is-true.md)
- [A null subject turned a condition off](bridge-null-subject.md)
- [A command was taken for an order](command-taken-for-order.md)
- [Files of a bundle were misread after a copy or an edit](crlf-bundles-never-found.md)
- [An empty option took the next word](empty-option-took-next-word.md)
- [A Thai zone of 30 bytes could no longer be commanded](folded-zone-is-too-long.md)
- [A foreign host name passed for an address](foreign-host-name-accepted.md)
- [The gate ignored a "close" that ended in a newline](gate-ignores-newline.md)
- [A keyed command with a huge condition ended its console](huge-condition-ends-console.md)
- [A note or a null topic makes a zone's JSON command one for all kinds](json-note-speaks-to-gates.md)
- [An invalid target passed for a repeat, and a UUID in capitals was not found](key-finds-too-much-or-too-little.md)
- [A command within 1,024 bytes was refused if it had a zone and a subject](long-command-is-refused.md)
- [Two consoles held a subject that outgrew 32 bytes when folded](long-folded-subject-has-two-holders.md)
- [A command to a long list of zones ended its console](long-list-of-zones-ends-a-console.md)
- [A command to a mistyped id added a silent unit for good](mistyped-id-becomes-a-unit.md)
- [`open north-gate=ten` opens the other gates](mistyped-time-of-a-worded-name.md)
- [A mistyped time opens the other gates at once](mistyped-time-opens-other-gates.md)
- [The page sent a command for the unit "4 5" to units 4 and 5](page-takes-name-for-ids.md)
- [`open co2=high` is refused as a mistyped start time](pair-with-a-digit-is-refused.md)
- [A plain "release" frees a subject](plain-release-frees-subject.md)
- [`plan` took two UTM zones for one grid](plan-mixes-utm-zones.md)
- [Rosters were misread in silence](plan-reads-minutes-as-seconds.md)
- [`open canyon="600"` opens the other gates at once](quoted-start-time-opens-others.md)
- [Three kinds of roster made a command miss its unit](roster-hides-names-and-zones.md)
- [Row numbers were taken for ids](row-numbers-beside-node-column.md)
- [Rows that were all shifted lost a zone](shifted-rows-lose-a-zone.md)
- [A roster with no column of zones erased a relay's kind](short-roster-erases-a-kind.md)
- [A siren stayed silent for another spelling of its name](siren-silent-for-its-name.md)
- [A siren took another's time](siren-takes-anothers-time.md)
- [A timed "close" comes at once](spaced-name-closes-early.md)
- ["open" to the zone "Level -1" opens "Level 1"](target-loses-minus-sign.md)
- [A token with a byte order mark stopped the gate](token-with-bom-stops-gate.md)
- [A receiver's zone replaced the units' zones](utm-zone-column-replaces-zones.md)
- [A roster in Windows-1252 erased names](windows-roster-erases-names.md)
- [A "sound" with the word "close" in it dropped a "close"](word-in-a-sound-drops-a-close.md)
- [Words before a pair pass for a name](words-pass-for-a-name.md)
- [A cell put a gate in the wrong zone](zone-cell-misread.md)
- [A zone command with the topic "Gate", or the word "stop", was never confirmed](zone-command-never-confirms.md)
- [Two forms of ñ made two zones](zone-split-by-accent-form.md)

## A key or a proof was believed, or doubted, at the wrong time

- [Somebody with no key could move a node to a drill's key](altered-key-answer-moves-node.md)
- [A console that was made a relay could authenticate nothing](console-made-relay-ignores-commands.md)
- [A relay that got its keys late called a new console forged](forged-after-add-authority.md)
- [A replaced console called true messages forged](forged-after-console-replaced.md)
- [A returning console made a MAC for a replaced gate](forged-after-console-returns.md)
- [A replaced gate called true commands forged](forged-at-replaced-gate.md)
- [A node that started at the present called a new console forged](forged-at-the-present.md)
- [At a replacement, a forged copy made the true command a repeat](forged-copy-counts-at-a-replacement.md)
- [An ignored command became authenticated later](ignored-close-obeyed-after-upgrade-at-the-node.md)
- [A command that the gate had ignored was obeyed later](ignored-close-obeyed-after-upgrade.md)
- [An inbox skipped a "close" that was signed late](inbox-skips-late-signed-command.md)
- [`revoke` changed the key without looking at the field](key-changes-before-units-can-follow.md)
- [Live units read `SILENT`](live-units-read-silent.md)
- [A long broadcast has no proof (open)](long-broadcast-has-no-proof.md)
- [`revoke --new-key` gave the key to a replaced unit](new-key-at-lagging-console.md)
- [A repeated `revoke --new-key` signed a second order](new-key-repeated-makes-two-orders.md)
- [A change of key silenced retired voters](new-key-silences-retired-voters.md)
- [A console does not sign late for its older commands of release 3.0.0](no-late-signature-for-earlier-release.md)
- [A recovered console signed its thief's command](recovered-console-signs-thiefs-command.md)
- [A repeated revoke hit the replacement](repeated-revoke-hits-replacement.md)
- [A replaced console got a long broadcast accepted](replaced-console-sends-a-broadcast.md)
- [A replaced console's unsigned commands still applied](replaced-console-still-applies.md)
- [A replacement confirmed nothing while the old unit was on](replaced-unit-is-taken-for-a-twin.md)
- [Recorded history calls raised a split's alarm again](replayed-call-raises-split-alarm.md)
- [`require_proof` was ignored with targets](require-proof-with-targets-is-not-signed.md)
- [A retired unit read on](retired-unit-reads-on.md)
- [A retry was answered with a forged entry](retry-answered-with-forged-entry.md)
- [revoke waited for a console that had signed off](revoke-at-signed-off-console-never-goes.md)
- [`revoke` says nothing of a relay's unheard replacement](revoke-misses-unheard-replacement.md)
- [`revoke` refused the first change of key on an old census](revoke-takes-old-census.md)
- [A revoked unit can replay old commands to a wiped node (open)](revoked-unit-replays-to-wiped-node.md)
- [A console whose bundle was written anew signed everything](rewritten-console-loses-its-macs.md)
- [A console that has signed off signs for no swapped gate](signed-off-console-signs-nothing.md)
- [A console that had sent nothing could be impersonated](silent-console-can-be-impersonated.md)
- [An unused spare's order shuts out a console that is in use (open)](spare-consoles-order-comes-early.md)
- [A spare outlasts its id's retirement](spare-outlasts-retirement.md)
- [A stolen unit can lie until it is revoked (open)](stolen-unit-can-lie.md)
- [A successor mesh cleared `forged`](successor-clears-forged.md)
- [In a successor, `sign-off --pass-to` gives the heir a subject that was free](successor-passes-released-subject.md)
- [A swapped gate missed its last command, if that had about 200 bytes](swapped-gate-misses-long-command.md)
- [A stolen relay can fork the log (open)](thief-forks-the-log.md)
- [The alarm of twins could outlast one of them by over four minutes](twin-alarm-outlasts-twin.md)
- [An embedded console was told `accepted` of commands that were forged](update-says-accepted-early.md)

## What was unknown or incomplete passed for fine

- [An unplugged modem raised no alert](alert-unplugged-modem.md)
- [A command that became unsent at a boot raised no alert](alert-unsent-at-boot.md)
- [No alert fires for a dead second console, or one that keeps restarting](alerts-miss-a-console.md)
- [An export at a cut-off console was "complete"](cut-off-export-says-complete.md)
- [A cut-off node calls the register complete](cut-off-node-completes-register.md)
- [A cut-off relay said "Delivering" for 100 s](cut-off-node-says-delivering.md)
- [A console said "Delivering" before it was admitted again](delivering-before-sign-on-is-admitted.md)
- [A node said "Delivering" while it knew of missing entries](delivering-while-entries-are-missing.md)
- [A node that has just caught up has no `evidence_age_s`](delivering-without-evidence.md)
- [An export at a node that could not save passed for the whole log](export-on-full-disk-passes-for-whole.md)
- [An export at a console that had just started used an old roster](export-reads-the-roster-too-early.md)
- [A lagging console's logbook is called complete](lagging-logbook-called-complete.md)
- [A link that dropped for seconds read as a pause since the node's boot](link-blip-reads-as-long-pause.md)
- [`log` showed a repeat as "cannot tell"](log-doubted-every-repeat.md)
- [A gap that nobody filled raised no alarm unless the order was paused](long-gap-raises-no-alarm.md)
- [An old log reads as caught up](old-log-reads-caught-up.md)
- [A "close" that a rename overrode fired no alert](overridden-close-fires-no-alert.md)
- [`sign-off --pass-to` ended with 0 though the "close" was overridden](pass-to-calls-overridden-passed.md)
- [Sign-off passed a "close" after an "open" that the heir had given up](passed-close-passes-failed-open.md)
- [`sign-off` hid a "close" that expired behind a queued release](queued-release-hides-expiry.md)
- [`before_installation` was false while the radio did not answer](radio-fault-clears-before-installation.md)
- [A relay's logbook passes for a console's](relays-logbook-passes.md)
- [revoke reported success at a console that lagged](revoke-trusts-lagging-console.md)
- [A second `sign-off` hid the command that was dropped since the first](second-sign-off-hides-dropped-command.md)
- [`send` hid a command that it had sent](send-hides-command-it-sent.md)
- [`sign-off` dropped a countermand](sign-off-drops-countermand.md)
- [`sign-off` hid a command that expired between two runs](sign-off-hides-expired.md)
- [`sign-off` said nothing of a "close" that failed while it ran](sign-off-hides-failure.md)
- [`sign-off` hides an overridden "close"](sign-off-hides-overridden.md)
- [`sign-off` leaves with a subject, just after a start](sign-off-ignores-doubt.md)
- [`sign-off` left with a subject, or hid a command that had expired](sign-off-misses-queued-take.md)
- [On a full card, `sign-off` ended with 0 though a command was dropped](sign-off-on-full-card-drops-command.md)
- [A siren sounded for a sequence that was called off](siren-sounds-after-stop.md)
- [`status --command` said no of a command that was delivered](status-command-says-no-for-delivered.md)
- [The timeline has a passed-on command twice](timeline-doubles-passed-command.md)
- [The timeline missed a logbook's early end, and the end of a given-up history](timeline-misses-early-end.md)
- [The timeline misses a wrong clock](timeline-misses-wrong-clock.md)
- [The timeline trusts a logbook that ends early](timeline-trusts-early-logbook.md)
- [revoke and successor gave up entries without a word](tools-give-up-known-entries.md)
- [An undated command passes for newer than a data folder](undated-command-passes-for-new.md)
- [An unknown wait was taken for none](unknown-wait-taken-for-none.md)

## The air starved somebody, or was wasted

- [A booked refill held back a console's first command](booking-held-back-a-handshake.md)
- [An event took up to 43 s to a console that had booted beside it](booted-console-waits-for-event.md)
- [Eighteen consoles at one post stalled the order](consoles-at-one-post-stall.md)
- [A region that was cut off with consoles waited 9 s before it began to catch up](consoles-hide-a-cut.md)
- [The budget did not hold the cost](cost-passes-the-bound.md)
- [A relay with one neighbour is slow to return after being deaf across a change of key](deaf-relay-waits-for-key.md)
- [An errand was not heard by a relay that was refilling](errand-asks-too-rarely.md)
- [A gate delivered nothing while a neighbour refilled through it](errand-starves-own-gate.md)
- [In a cut-off area, an event did not reach a console beside it](event-misses-unadmitted-console.md)
- [An event did not cross three IP links, or follow a console onto its link](event-needs-a-way.md)
- [Failed ballots clogged the link that they waited for](failed-ballots-clog-the-neck.md)
- [A forgotten view came too slowly from a far console](far-console-forks-after-power-cut.md)
- [A grown mesh never saved air](grown-mesh-costs-too-much.md)
- [Hastier sources deepened a debt](haste-deepens-a-debt.md)
- [The heal of a single link waited for a rare hello](heal-of-one-link-waits-for-a-hello.md)
- [A hello outgrew its frame, and the node ended](hello-overflows-frame.md)
- [A relay of an idle mesh took up to 19 s to catch up](idle-relay-misses-the-heal.md)
- [A console that entered a view late kept a message to itself](late-console-hides-a-message.md)
- [A region that missed a change of key took up to 28 s to follow](lost-key-answer-is-not-repeated.md)
- [The far side of several new relays got no command for minutes](new-relays-starve-far-side.md)
- [One console's old stall delayed another's start](old-stall-delays-admission.md)
- [A new line keeps a slot plan that starves it](poor-plan-starves-a-line.md)
- [A quiet region took 11 s to get ten commands](quiet-region-catches-up-in-waves.md)
- [Receipts circled for good](receipts-circle-for-good.md)
- [One refilling node silenced some of its neighbours for its whole refill](refill-silences-neighbours.md)
- [A restarted console held new events back for minutes](restarted-console-holds-events.md)
- [Under load, `revoke` takes minutes to change the key (open)](revoke-is-slow-under-load.md)
- [Under load, consoles ended each other's censuses](rival-censuses-end-each-other.md)
- [Five nodes went on deciding for good](seed-93106149-never-decides.md)
- [One console's slow write stalls the others (fixed, but for a first stall)](slow-card-stalls-others.md)
- [Small idle meshes send more than 0.1 frames a node a second](small-idle-mesh-over-bound.md)
- [After a pause, heavy load mended nothing](stood-order-serves-no-lack.md)
- [A gate behind a new relay waited for the relay's whole refill](swapped-relay-starves-gate.md)
- [An uneven card stalls everyone (open)](uneven-card-stalls-everyone.md)
- [With 64 consoles in one yard, the order kept stalling](yard-of-consoles-stalls-order.md)
- [A zone's receipts choked the order](zone-receipts-choke-the-order.md)

## Today's names and zones were applied to the past

- [A "close" was overridden though no name had moved](any-amendment-passes-for-an-heir.md)
- [A condition missed a command to its target's new zone](condition-misses-new-zone.md)
- [A condition missed a zone that its target had left](condition-misses-unknown-zone.md)
- [A console's filter and conditions missed commands to a unit's old zone](console-misses-old-zone.md)
- [After a damaged database, a gate missed its own zone's "close"](damaged-card-drops-zone-commands.md)
- [The timeline called half a `--rename` "in force"](dropped-half-rename-reads-in-force.md)
- [Exports and events had later names and places](exports-use-later-names.md)
- [`log --follow --to NAME` changed its unit](follower-changes-unit.md)
- [The example gate moved with no new command](gate-obeys-old-zone-command.md)
- [A lagging console gave an event another unit's name](lagging-console-misnames-event.md)
- [An event that came late had another unit's name](late-event-has-anothers-name.md)
- [A list of zones posed as a list of names](list-of-zones-poses-as-names.md)
- ["close" to two zones called a siren off](list-of-zones-silenced-siren.md)
- [A map gave today's members as a command's targets](map-guesses-zone-members.md)
- [A gate that could not date its move took its new zone's earlier commands](moved-gate-guesses-when-it-joined.md)
- [A name that moved in two steps moved the wrong gate](name-moved-in-two-steps-moves-wrong-gate.md)
- [A command by name applied at the unit that had just lost the name](name-moves-while-request-waits.md)
- [After a restatement, a new console left an added gate out of its zone](new-console-omits-an-added-gate.md)
- [A new kind confirmed an old "close" that the gate never did](new-kind-changes-old-receipts.md)
- [A new gate was listed under a retired id](new-row-with-retired-id.md)
- [After a rename, a tap opened the wrong gate](page-tap-after-rename.md)
- [After a rename, the page put an event and a "close" at the wrong gate](page-uses-todays-names.md)
- [A relay's filter left out commands to a zone](relay-filter-omits-zone-commands.md)
- [A retired id that is replaced is not awaited](replaced-retired-id-not-awaited.md)
- [A command by name applied to a retired unit whose name had passed on](retired-name-still-applies.md)
- [A retired id came back with its old name and zones](returning-id-keeps-old-zone.md)
- [`revoke NAME` takes the wrong gate](revoke-by-moving-name.md)
- [A rezoned gate that restarted before it heard the mesh missed its zone's "close"](rezoned-gate-dated-by-second-start.md)
- [A gate that joined a zone obeyed the zone's old command](rezoned-gate-obeys-old-command.md)
- [A rezoned unit found its id in old entries](rezoned-unit-gets-old-commands.md)
- [The timeline put a spare's old name and zone in force](timeline-gives-spare-its-old-label.md)
- [The timeline misread two changes of the roster](timeline-misreads-roster-changes.md)
- [The timeline said that the wrong gate was swapped](timeline-names-wrong-swapped-gate.md)
- [A restart made a console forget that its roster was old](zone-confirmed-after-console-restart.md)
- [The console said `delivered` of a gate that was not shown the command as its own](zone-delivered-to-gate-that-ignores-it.md)

## The disk failed, or something was told before it was saved

- [`accepted` went back to `pending` after a full disk and a restart](accepted-goes-back-to-pending.md)
- [`accepted` went back to `pending` after a restart](accepted-goes-back.md)
- [A card with a loose contact still cost a node its whole log](card-flaps-discards-log.md)
- [Commands confirmed after a mending were erased at the next start](command-after-mending-is-lost.md)
- [A console listed an event, and lacked it after its restart](console-loses-listed-event.md)
- [A crash repeats the last step beyond the node (open)](crash-repeats-last-step.md)
- [Damage to a gate's records lost its unsent "done"](damage-discards-reports.md)
- [Damage in a power cut passed for an older disk](damage-passes-for-older-disk.md)
- [A damaged survivor cannot save its log](damaged-survivor-cannot-save-log.md)
- [A failed sync inside a checkpoint lost old writes](failed-checkpoint-loses-pages.md)
- [After one failed sync, later writes were lost at the next kill](failed-sync-hole.md)
- [A first start on a full card left a unit disputed](first-start-on-full-card-disputes.md)
- [A founder that was killed in its first start lost its vote](founder-killed-in-first-start.md)
- [Behind a relay with a full card, a node that missed a command never delivered again](full-card-starves-gate.md)
- [A console with a full card holds its event back](full-console-holds-event.md)
- [A restart left a delivered command pending for good](held-entry-lost-at-restart.md)
- [A node told of a key that it had not saved](key-goes-back-after-restart.md)
- [Cards that lose all of a short boot make every voter blank](lost-boot-blanks-all-voters.md)
- [A folder that was mended out of reach exported no entry as the whole log](mended-folder-exports-nothing-as-whole.md)
- [A node did not start on a full card](no-start-on-full-card.md)
- [A node exited if its output was on a full disk](node-exits-on-full-stdout.md)
- [A node that started on a full card was never found again](node-lost-after-full-card.md)
- [One failed read gave a node a part of its records as sound](read-error-passes-for-sound.md)
- [A rebuild in a running node dropped records](rebuild-drops-records-silently.md)
- [A target told "done" before it had saved it](receipt-before-sync.md)
- [One event became five at a unit whose card failed](refused-event-doubles.md)
- [Removing `logbook/` stopped the notebook](removed-logbook-stops-notebook.md)
- [The seal's sync halved the slowest card that works](second-sync-stops-slow-console.md)
- [A card that was out for a moment cost a node its whole log](short-card-outage-discards-log.md)
- [A siren sounded after a "stop" that its node could not save](siren-sounds-after-unsaved-stop.md)
- [A killed console's logbook lacks a saved event](stopped-logbook-lacks-event.md)
- [An entry that once failed to read was never read again](unreadable-entry-is-never-read-again.md)
- [A start read a commit that only the page cache held](unsaved-commit-read-as-saved.md)
- [A write-protected card could not be exported](write-protected-card-cannot-be-exported.md)

## A log had a gap, or began at the present

- [Beside a relay that starts at the present, the bridge never published](bridge-stuck-after-start-at-present.md)
- [A reader whose cursor's entry no node can refill gets no later entry](damaged-cursor-blocks-reader.md)
- [Logs whose gaps completed each other waited for ever](doubted-logs-wait-for-each-other.md)
- [A gap in every log could last for good](gap-in-every-log.md)
- [A new gate ended beside a relay that started at the present](gate-exits-beside-start-at-present.md)
- [`go-on` took a unit that had started at the present for the only voter](go-on-at-a-hidden-late-start.md)
- [`go-on` advised an order that could never end](go-on-at-late-starter-never-ends.md)
- [go-on said that the mesh went on, and it did not](go-on-succeeds-with-late-starter.md)
- [An imported log was given up for an earlier order](import-thrown-away-by-start-at-present.md)
- [At a console that started at the present, `in_doubt` never ended](in-doubt-for-good-after-start-at-present.md)
- [A keyless console that started at the present called every command pending](keyless-console-at-present-pending-for-good.md)
- [A console that started at the present called a repeat new](late-console-calls-repeat-new.md)
- [A late gate called a true "close" a repeat](late-gate-calls-close-repeat.md)
- [A gate that started at the present called a new console's commands forged](late-gate-misses-takeover.md)
- [A start at the present drops a timed "close"](late-start-drops-timed-close.md)
- [A start at the present wedges `act`](late-start-wedges-act.md)
- [A unit that started at the present reads a fresh command as `unknown` (open)](late-starter-cannot-tell-a-first-try.md)
- [A unit whose log led into the mesh's halted beside one that had started at the present](late-starter-halts-returning-unit.md)
- [Swaps with `start-at-present` used up a small mesh's voters](late-starters-use-up-seats.md)
- [A console that started at the present heard no outcome of its earlier commands](no-receipt-after-start-at-present.md)
- [A console with a gap called a forged command accepted](refilling-console-accepts-forged-command.md)
- [A report on an entry that was being refilled was refused for good](report-on-lost-entry-is-refused.md)
- [A running voter that started at the present answered no ballot](running-voter-starts-at-present.md)
- [A sound log was called damaged](sound-log-is-called-damaged.md)
- [A neighbour as far behind spent an order to start at the present](start-at-present-dropped-by-stale-neighbour.md)
- [An order to start at the present stayed armed](start-at-present-stays-armed.md)
- [A late starter stopped a small mesh at the next power cut](start-at-present-stops-small-mesh.md)
- [A stopped late starter could not be exported](stopped-late-starter-not-exported.md)
- [A valley never caught up behind a gateway that started at the present](valley-stuck-behind-swapped-gateway.md)

## A retry was not known for one, or a new command was taken for one

- [An index that was told as accepted could change](accepted-index-changes.md)
- [A retry whose condition was read anew counted twice](condition-read-anew-counts-twice.md)
- [A delivered command was called `unsent`](delivered-command-called-unsent.md)
- [A key was delivered twice by a console that had kept its time through a power cut](first-try-doubles-after-power-cut.md)
- [A first try typed before the admission waited for the whole log](first-try-waits-for-search.md)
- [Two consoles held a sector after a release that was still on its way](handoff-take-after-release.md)
- [A condition with a hash neither waited nor yielded to its retry key](hashed-condition-does-not-wait.md)
- [After a new disk, a key took a second, different command](key-reused-after-new-disk.md)
- [A command with no key stayed `in_doubt` for good](keyless-command-stays-in-doubt.md)
- [A wiped console gives up a keyed command whose `if_quiet_hash` is true](late-log-drops-a-true-hash.md)
- [A late retry sent an expired command](late-retry-sends-ended-command.md)
- [A reload of the page made a second command](page-reload-doubles-command.md)
- [The page took a new "close" for a repeat after another console's "open"](page-swallows-close-after-anothers-open.md)
- [The page swallowed a new "close"](page-swallows-close.md)
- [A retry after `successor` made a second command](retry-after-successor-doubles.md)
- [A retry at another console makes a second command (open)](retry-at-another-console.md)
- [A retry made a second command at a wiped console that started at the present](retry-doubles-after-start-at-present.md)
- [A retry counted twice once its words meant other units](retry-doubles-after-the-roster-changes.md)
- [A retry key was forgotten, and the retry made a second command](retry-key-forgotten-early.md)
- [The retry of a delivered command was refused once its zone was renamed](retry-refused-after-rename.md)
- [The retry of a delivered conditional command was refused as `past_log`](retry-refused-as-past-log.md)
- [A retry got 400 once another unit was renamed](retry-refused-by-outdated-roster.md)
- [A retry at another console ended that console](retry-with-no-saved-receipts-ends-a-console.md)
- [A "take" succeeds at two consoles](take-succeeds-at-two-consoles.md)
- [A short timeout withdrew a conditional command](timeout-withdraws-conditional.md)
- [A retry was called `unsent` before the log was whole](unsent-before-the-log-was-whole.md)
- [After a wipe, a retry with another condition made a second command](wiped-console-takes-reused-key.md)

## A receipt said more or less than had happened

- [An answer went from accepted back to pending](bridge-answer-goes-back.md)
- [A burst for another topic makes a console forget a refused "open"](burst-hides-refused-open.md)
- [A busy target never said "delivered"](busy-target-never-said-delivered.md)
- [A dead target delayed the receipts of others](dead-target-delays-receipts.md)
- [A shared "close" is confirmed though one topic is dead](dead-twin-topic-confirmed.md)
- [Over 240 missed commands get no answer](hundreds-of-missed-commands-unanswered.md)
- [A first `done` waited 15 s after a console's restart](kept-receipt-passes-for-twin.md)
- [Members of a large zone stayed `unknown` for over a quarter of an hour](large-zone-receipts-stay-unknown.md)
- [A late retry erased saved receipts](late-retry-erased-saved-receipts.md)
- [A lost "failed" waited five minutes](lost-report-waits-five-minutes.md)
- [`nodes` kept a restarted unit's old state for good](nodes-keeps-old-state-for-good.md)
- [`nodes` showed a unit as just heard, with an old state](nodes-shows-old-state.md)
- [A swapped gate that had never moved read "reported done"](old-units-done-vouches-for-new.md)
- [Open receipts of a large zone slowed a console](open-receipts-slow-console.md)
- [A sender never learnt that its command was overridden at the target alone](overridden-at-target-untold.md)
- [An overridden command was called confirmed](overridden-command-is-confirmed.md)
- [An overridden command got 200](overridden-gets-success.md)
- [One open receipt delayed all others](receipt-takes-a-quarter-hour.md)
- [A refused report made a jammed gate "closed"](refused-report-sets-state.md)
- [A retry was confirmed by what was left of its command](remainder-confirms-retry.md)
- [A lamp's commands make a console forget a refused "open"](reminder-forgets-refused-open.md)
- [A unit that got only a repeat reads `delivered`](repeat-told-as-delivered.md)
- [A restart hid a retry's receipts from the timeline](restart-hides-receipts-of-retry.md)
- [A report of the state erased the battery level](state-erases-battery.md)
- ["stop" to a zone with no siren never confirmed](stop-to-gates-never-confirms.md)
- [Twins could confirm a gate that failed](twins-confirm-a-failed-gate.md)
- [A zone was confirmed without a gate that was added with no console](zone-confirmed-without-added-gate.md)

## Data of an earlier release meant something else

- [Two releases had one number](both-releases-say-1-0-0.md)
- [A cancelled "open" came back after an upgrade](cancelled-open-returns-after-upgrade.md)
- [A first name is lost in the upgrade from 2.0.0](first-name-lost-in-upgrade.md)
- [On a new disk, the retry of a key of the first release is a second command](first-release-key-doubles-on-new-disk.md)
- [A former console's history turned forged](former-console-history-forged.md)
- [The key of an expired "open" of 2.0.0 swallowed a "close"](former-ending-swallows-other-words.md)
- [After an upgrade, a retry by name opened a second gate](former-retry-follows-moved-name.md)
- [Two retries from before an upgrade were still sent](former-retry-passes-filter.md)
- [A relay's spare from 2.0.0 is disputed](former-spare-is-disputed.md)
- [The first release erased the authority key](old-provision-erases-authority.md)
- [A replacement during the upgrade stopped the mesh](replace-during-add-authority.md)
- [After the upgrade, a retry on a new disk doubled a command to "Écluse"](retry-with-accent-doubles-after-upgrade.md)
- [A swapped gate does not take its zone's "close" from before the upgrade (open)](swapped-gate-misses-close-from-before-upgrade.md)
- [After an upgrade, a console took no receipt from a replaced id](upgrade-deafens-console.md)
- [Entries from before an upgrade were dated late](upgrade-misdates-entries.md)
- [An upgrade stops a small mesh that has retired a unit](upgrade-waits-for-retired-unit.md)
- [A gate that was upgraded last missed the "close" to zone Écluse](upgraded-gate-misses-accented-zone.md)
- [An upgraded gate refuses every command as superseded](upgraded-gate-supersedes-all.md)
- [A late starter of 2.0.0 refused the first "close" after the upgrade](upgraded-late-starter-refuses-close.md)
- ["Done" ignores a topic that has not run since the upgrade](upgraded-twin-topic-confirmed.md)
- [An upgraded valve returns to an older position at every boot](upgraded-valve-keeps-older-position.md)
- [An upgraded valve restores "valve -5" as 5](upgraded-valve-restores-misread-number.md)

## A display misled

- [A double tap on "Dismiss" opened a closed zone](double-tap-retries-old-open.md)
- [A later command hides a failed "close"](later-command-hides-failed-close.md)
- [A tap opens a gate whose button has just moved under the finger](moved-button-opens-gate.md)
- [A command that named another topic hid a failed "close"](named-topic-hides-failed-close.md)
- [The page could not close "Door -1", and sent "node 4" to the wrong gate](page-cannot-close-awkward-name.md)
- [A double tap sounded a siren twice](page-double-tap.md)
- [The page dropped a command as it failed](page-drops-failed-command.md)
- [The page raised false alarms, and lost a text](page-false-alarms.md)
- [The page hid a zone's exceptions](page-log-hides-exception.md)
- [The page misled](page-misleads.md)
- [The page showed the bytes of orders and key lists as sent commands](page-shows-bytes-of-orders.md)
- ["Seen" dismissed events that the page had never shown](seen-dismisses-unshown-events.md)
- [TAK labelled an open gate "close"](tak-shows-open-gate-closed.md)
- [TAK did not say UNCONFIRMED for a disputed receipt, or a unit with no state](tak-vouches-for-mute-gate.md)
- [The banner was green over a jammed "boom gate"](unknown-position-of-another-kind.md)

## The test or the judge was wrong

- [A test of `log export` failed now and then](export-test-did-not-wait.md)
- [The judge took a list of cancelled keys for an invented command](judge-takes-key-list-for-invention.md)
- [The tests that kill a tool at every write skipped some](kill-shim-skipped-writes.md)
- [The model of a view's end left testimony out](model-had-no-testimony.md)
- [The fault search excused too much, and saw too little](search-excused-too-much.md)
- [The fault search's operator looked before a stray had halted](search-looks-before-a-stray-halts.md)
- [The fault search did not know that urgent commands yield](the-search-did-not-know-yielding.md)

## Found in release 4.0.0, or in its fixes

These are not yet sorted by cause.

- [A gate in range of the true mesh opened for a revoked console](a-gate-opened-for-a-revoked-console.md)
- [A relay of an idle mesh followed a truck's needless `go-on`](a-quiet-relay-followed-a-truck.md)
- [A revoked unit's event was listed at every console](a-revoked-units-event-was-listed.md)
- [A `go-on` that was called safe halted the side that worked](a-safe-go-on-halted-the-working-side.md)
- [A needless `go-on` halted a mesh that had once gone on with few](a-small-go-on-halted-a-grown-mesh.md)
- [A warning left out a truck that had never been on](added-truck-missed-warnings.md)
- [An event was lost at a console that returned from an ended history](an-event-was-lost-in-an-ended-history.md)
- [Revoked voters halted the true mesh through one honest unit](an-honest-unit-vouched-for-the-revoked.md)
- [A bad sector in the logbook kept a console off for a minute](bad-sector-in-logbook-holds-console.md)
- [A bad sector in the empty tail stopped a gate on a card that was over half full](bad-sector-in-tail-stops-gate.md)
- [After a broker's restart, an older "open" undid a confirmed "close"](broker-restart-let-an-open-undo-a-close.md)
- [After a burst of requests, an earlier "open" undid an urgent "close"](burst-outranked-a-later-close.md)
- [A call-off took a silent test for a plan named "test"](call-off-chose-a-test.md)
- [Calling one plan off dropped another plan's "open"](call-off-drops-other-plans-open.md)
- [A call-off that worked ended with 1, for a siren that was retired long before](call-off-failed-for-a-retired-siren.md)
- [A call-off took every place, and an urgent "close" was refused](call-off-filled-the-urgent-places.md)
- [A call-off erased a later "close" from the table](call-off-is-wanted.md)
- [A call-off left the sirens of an earlier run sounding](call-off-left-earlier-run.md)
- [Calling one plan off silenced another plan's sirens](call-off-silences-other-plan.md)
- [A call-off sounded a siren whose safe action is "sound"](call-off-sounds-safe-siren.md)
- [A plan's card vanished when it was called off](called-off-card-vanished.md)
- [One unit's new kind barred the call-off of its whole step](changed-kind-barred-a-call-off.md)
- [A "close" that came in time failed after 256 other commands](close-expires-behind-others.md)
- [A console that was upgraded first undid a newer urgent "close"](console-upgraded-first-undid-a-close.md)
- [One console that carried a siren stopped every warning](console-with-a-siren-barred-warnings.md)
- [Damaged records made a start copy a long log](damaged-records-copy-long-log.md)
- [A drill's run was finished in the next incident](drills-run-outlived-its-incident.md)
- [A spare that was switched on out of reach opened its gate by itself](early-spare-opens.md)
- [An emptied gate dropped a "close" that it had missed](emptied-gate-drops-close.md)
- [A command that was called `expired` was delivered across a `go-on`](expired-was-delivered-across-a-go-on.md)
- [Five faults that came with the fold](faults-of-the-fold.md)
- [When five linked consoles signed off, every timed command in the mesh failed](five-trucks-silenced-sirens.md)
- [A run of release 4.0.0 lost to an older command when it was finished](former-run-could-not-be-finished.md)
- [A freeze made a new "close" old](freeze-made-a-close-old.md)
- [A freeze made an old "open" young](freeze-made-an-open-young.md)
- [A warning that had been seen rang again after 256 runs](heads-pushed-out-a-seen-warning.md)
- [In a hidden tab, a warning sounded up to a minute late](hidden-tab-sounded-late.md)
- [A gateway with slow links never asked its uplink for missing entries](hub-never-asks-its-uplink.md)
- [A node that hung within an answer held a timed "close" up](hung-node-holds-timed-close.md)
- [With any IP link in the mesh, two consoles that returned together undid a confirmed "close"](idle-link-let-an-open-undo-a-close.md)
- [The inbox gave an "open" that the node's missing entries undid](inbox-gives-outdated-open.md)
- [A command with no key stays `in_doubt` for good after a restart (open)](keyless-doubt-outlasts-a-restart.md)
- [One late "close" to a list hung every relay](late-close-hangs-every-relay.md)
- [An urgent "open" was obeyed past its expiry, and the routine "close" after it was dropped](late-open-outlived-a-routine-close.md)
- [A late retry of an expired "open" opened a closed gate, again](late-retry-of-an-expired-open-again.md)
- [An "open" from before a restart outlived the urgent "close" after it](leftover-open-outlived-a-close.md)
- [A linked console's restart silenced the sirens that it had ordered](linked-restart-silenced-sirens.md)
- [A "close" to two zones was confirmed without a gate that had joined one](list-of-zones-missed-a-new-member.md)
- [After a power cut, a "close" of 196 bytes lost to its own console's older "open"](long-close-lost-to-its-consoles-open.md)
- [A long pipeline was reset after its first command had gone out](long-pipeline-is-reset.md)
- [An open gate read `well` at a unit with several topics](long-position-hides-gate.md)
- [Three more jobs had no bound on the radio's thread](long-turns-after-late-records.md)
- [A plan whose answer was lost left no trace after a reload](lost-plan-left-no-trace.md)
- [A lost stray brings back the entry that it replaced](lost-stray-brings-old-entry.md)
- [With 64 consoles, an overload stopped the order for minutes](many-consoles-jam-the-order.md)
- [A map showed a superseded "open" as applied](map-shows-superseded-open.md)
- [A light's program made a dead gate read ready](nameless-reader-hides-dead-gate.md)
- [A console that had just started ran half a plan](new-console-ran-half-a-plan.md)
- [`new-incident` did not name a cut-off siren that then sounded](new-incident-hides-timed-unit.md)
- [After a restart, a console's newer command lost to its own older one](newer-leftover-lost-to-an-older.md)
- [A console that was behind said that no warning waited](no-warnings-at-a-console-behind.md)
- [`log --to` misses an earlier release's list whose zones' names had no room](old-list-lacks-its-zones.md)
- [An old `new-incident --after N` said that it had begun one](old-new-incident-line.md)
- [An older urgent "open" undid a confirmed "close" after a power cut](old-open-undid-a-close-after-a-power-cut.md)
- [A gate's "close" read `confirmed` from its valve's receipt](one-key-under-two-topics.md)
- [A gate opened after its console had dropped the urgent "close"](open-followed-a-dropped-close.md)
- [Another console showed a finished run as running, for good](other-console-never-saw-a-run-end.md)
- [A command to division-40 overrode a conditional "close" in division-33](other-zone-overrides-condition.md)
- [An overlay root brought `founder-entry` and `act`'s old file back](overlay-brings-old-files-back.md)
- [`sign-off --pass-to` kept an urgent "close" back](pass-to-kept-a-close.md)
- [`sign-off --pass-to` handed over an "open", and kept the later "close"](pass-to-sent-the-open-and-kept-the-close.md)
- [A pause counts towards no age before the console has heard the mesh](pause-before-the-mesh-was-heard.md)
- [Two histories both accepted commands where paused or halted units joined them](paused-units-hid-two-histories.md)
- [A command stayed `pending` for good after a `go-on`](pending-for-good-after-a-go-on.md)
- [After a phone's clock was set, Try again opened a gate that was closed since](phone-clock-step-opened-a-gate.md)
- [A "close" lost to the "open" before it, if both waited through a freeze](plain-requests-in-a-freeze-were-in-doubt.md)
- [A start of "1.000" closed a gate after one second](plan-start-in-thousands.md)
- [A power cut during a rebuild dropped the whole log](power-cut-in-rebuild-drops-log.md)
- [A gate that was pushed open raised nothing](pushed-gate-no-event.md)
- [The Python client handed over an expired "open" as `live`](python-called-an-expired-open-live.md)
- [Python took a gateway's 504 for the node's refusal](python-took-a-gateway-for-the-node.md)
- [The read token kept plans out, and a gate from closing](read-token-takes-all-places.md)
- [A reader got nothing further once an entry of a pack was lost everywhere](reader-stuck-at-lost-pack.md)
- [After a restart, the advised repeat of a run ended with 4 for good](repeat-of-a-run-looped.md)
- [The repeat of a run opened a gate after a newer "close"](repeated-run-undid-a-close.md)
- [A repeated seizure took a sector from a truck that was flying](repeated-seizure-took-from-new-holder.md)
- [A replacement was in its zone only in the register](replacement-missed-its-zone.md)
- [A valve's report set the gate's position](report-sets-other-topics-position.md)
- [A run read `called off` while a retired gate held its step](retired-unit-read-called-off.md)
- [After a restart, the advised retry never went out](retry-after-a-restart-looped.md)
- [A retry from another machine spoilt a "close" that would have worked](retry-from-another-truck-spoilt-a-close.md)
- [A retry at another console told its own time](retry-told-its-own-time.md)
- [When a third console's IP link returned, an old "open" undid a confirmed "close"](returning-link-let-an-open-undo-a-close.md)
- [A truck that drove back into range silenced the sirens that had been ordered meanwhile](returning-truck-silenced-sirens.md)
- [A unit that was swapped back in opened its gate by itself](returning-unit-opens.md)
- [`revoke` said nothing of what a stolen console had left in force](revoke-said-nothing-of-a-timed-open.md)
- [A sorted sheet ran half a plan](rows-above-the-header.md)
- [Running a plan dropped a waiting "open" at the console's own gate](run-drops-own-gates-open.md)
- [`run` ended with 3 and no id after the plan had gone out](run-lost-its-id.md)
- [A board that booted with its old boot id opened a gate](same-boot-id-opened-a-gate.md)
- [A second "close" made the first read `failed`](second-close-fails-first.md)
- [A seizure took effect before the lost console knew that it was cut off](seizure-came-before-the-cut-showed.md)
- [A warning's sender lost sight of who had not seen it](sender-lost-sight-of-its-warning.md)
- [A sensor that opened `/dev/stdout` failed every move](sensor-opens-stdout.md)
- [A cut-off console was told to switch off, though its vote was needed](sign-off-ignored-a-needed-vote.md)
- [A siren fell silent, and nobody was told](silent-siren-tells-nobody.md)
- [The Python client on a Mac dated an old "open" as new](sleeping-mac-opened-a-gate.md)
- [A Bluetooth mouse froze a console every 30 s, and a failed gauge cleared `low_battery`](sleeping-mouse-freezes-console.md)
- [A unit was slow to agree on its clock's name, so a gate did not open (open)](slow-handshake.md)
- [On a slow radio, one MQTT condition blocked the bridge for minutes](slow-radio-condition-blocked-the-bridge.md)
- [Small faults of the page](small-faults-of-the-page.md)
- [The stricter tables refused sound plans, and dropped columns with titles in two scripts](sound-sheets-were-refused.md)
- [A stalled request with a token undid its own giver's later "close"](stalled-token-undid-its-givers-close.md)
- [A start was counted back from a boot, across a leap of the clock](start-counted-back-across-a-leap.md)
- [Start times that crossed a rename moved a gate at once](start-times-crossed-a-rename.md)
- [A stopped console's logbook silenced the timeline's warning](stopped-logbook-passed-for-current.md)
- [`successor` listed a superseded "open", and left the "close" out](successor-lists-superseded-open.md)
- [A superseded "close" was carried out in the wrong order](superseded-close-out-of-order.md)
- [A swapped gate stayed open after a call-off](swapped-gate-open-after-call-off.md)
- [A swapped gate refused its "open", and its sender's table said `done`](swapped-gate-reads-done.md)
- [Silent tests pushed a waiting plan out of reach](tests-pushed-out-a-plan.md)
- [A timed command started after its console was revoked, or its unit retired](timed-command-outlives-roster.md)
- [A waiting step hid a gate that was pushed open](timed-step-hides-astray.md)
- [A retry under a token looked new over MQTT](token-over-mqtt-looked-new.md)
- [Two "close" commands left a gate open](two-closes-left-a-gate-open.md)
- [A command that no gate obeyed cancelled a delayed "close"](unobeyed-winner-cancels-close.md)
- [An unplugged modem raised no alert for minutes on a slow radio](unplugged-modem-raises-no-alarm.md)
- [After an upgrade, "close gate 7" was no longer a position](upgrade-forgets-wordy-close.md)
- [An urgent "close" expired behind the console's own signatures](urgent-close-behind-late-signatures.md)
- [A displaced spare shut an open gate](void-spare-shuts-gate.md)
- [Six waiting jobs kept a Close from the console](waiting-jobs-held-a-close-up.md)
- [An unseen warning hid that the console was cut off](warning-hid-a-cut.md)
- [A "close" that was good for an hour read `expired` after seconds](young-close-read-expired.md)
- [A repeated `sign-off` lets a needed vote go (open)](repeated-sign-off-takes-a-vote.md)
- [A saved event was erased once its sensor was retired](retirement-erased-an-event.md)
- [A minority's history grew, and halted the working mesh](grown-minority-halted-the-mesh.md)
- [One truck halted the mesh by retiring its voters](retiring-truck-halted-the-mesh.md)
- [`--abandon-mesh` did not keep its side after a restart](abandon-failed-after-restart.md)
