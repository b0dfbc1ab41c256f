# Checking releases from outside

**The problem.** Retries, the roster, time, receipts and reading were redesigned at once, and each was tested mostly alone. The audit had no retry at another console, no change of the roster, no inbox and no least age.

**The choice.** Make them meet. In [the audit](../docs/maintainers/audit.md), the same commands now move between consoles, name a unit or zone that moves, and reach a unit that is replaced. The soak, an outside script on 2.0.0, is now `tests/soak`.
Merging the two was not tried: the audit runs at four times real time, and the soak's exact ages need real time and a reference clock.

## What they found

| find | by | outcome |
| --- | --- | --- |
| Urgent commands to nine units outside a zone cancelled that zone's queued command | soak | fixed |
| A long command to a name, retried after the name had moved, was sent again and read `unknown`, and its sender got 200; or it was `unsent` though it had applied | audit | fixed, but two tries that are both on their way still give `unknown`, which the audit does not excuse |
| A console that was fetching the log answered 200 for an overridden command | audit | fixed |
| After a lost page, delivered commands read `unsent` | a reproduction | fixed |
| A command that a rename overrode had the reason "overridden by an urgent command" | audit | fixed |
| A single try that was cancelled read `repeat` | audit | fixed |
| A node that slept through a change of medium gave a least age 4.7 s too great | audit | fixed |
| An added unit that never came on was missed by nobody | a find | fixed |
| A restarted console's leftover, queued while the order stood, is not `before_installation` at a unit that was installed 32 s later | soak, seed 920003 | [fixed](bugs/backlog-passes-for-after-installation.md) |
| Nor are commands that were stamped up to 7.7 s before an emptied unit's boot, and accepted after it | soak, seed 910010, in both of two runs | [fixed](bugs/backlog-passes-for-after-installation.md) |
| After a power cut under a partition, fresh commands read `unknown` at 29 of 36 nodes, for up to 6 s after the order resumed | soak, seed 940002 | open |
| A unit takes a report on a `repeat`, and a console that is fetching the log shows it as the receipt until it has the first try's | soak, seed 930008 | fixed: the unit refuses it, and nothing changes on air |
| A repeated `provision --rename` told the index of a later change of key | audit | seen once, and not since |

## The runs

All ran beside other work, at a load of 80 to 170 on 32 cores, so no time here is a benchmark.

| check | build | seeds | result |
| --- | --- | --- | --- |
| soak, while it was ported | several | 910001 to 910016, 920001 to 920014 | the finds above |
| soak | 604c0436 | 940001 to 940020 | 19 held, and 940002 broke. 940012 held once a mistake of the port was undone, which had matched a cancelled try's receipt with a later try's entry |
| audit, 16 nodes | 604c0436 | 201 to 206; again 101, 104, 105 | all held |
| audit, 600 nodes | 8d8b5795 | 6002 | 527,322 deliveries. Seven promises broke, and each example shown was a long retry to a moved name |
| audit, 600 nodes | 604c0436 | 6003 | 634,648 deliveries and 1,412 boots. Six promises broke, and each example shown was one command whose two tries crossed a move of its name. The second read `unknown`, nobody acted on it, and no sender got 200 |

## How the soak was ported

The script crashed on this release's answers. Its load and faults are as they were, and its switch for excusing rules is gone.

| change | why |
| --- | --- |
| The reference clock is a lone console's `mesh_time`, not a lone relay's `pause.for_s` | That had become the machine's time, so sound ages looked too small |
| `unproven` counts as `applies` between nodes. New: `applies` must be authenticated | The verdict differs by node |
| A `repeat` is no second delivery, overrides nothing, and is in no filtered read. New: each needs a change of disk, and the true first try. A report on one must be refused, where any target's had to be taken | The log judges retries |
| Other bytes under a key are judged as a command of their own | `key_reused` is gone |
| A receipt that comes before its index is judged by the command's entry | A console may know it first |
| A row's battery may be older than its state, if its ages do not say otherwise | A receipt carries the state alone |
| New: `age_max_s` is never too small, and `age_min_s` never too great, but for 0.5 s a medium. `before_installation` counts the sender's `waited_s` | There are two bounds now |
| **Looser:** a live command may read `unknown` if the reader has not caught up, its radio is away, it booted while muted, or the whole field has lost power since the submission | 2.0.0 called these expired, or held the read |
| **Looser:** `before_installation` may be true within a unit's time off in such cuts, and its unsaved uptime | No unit can know that time. 2.0.0 breaks the old rule on the same two seeds |
| **Looser:** a relay may refuse `target=` another unit across a zone's command | Its bundle has no other unit's zones. The changelog says so |

The audit had been eased in one way for repeats: a `repeat` alone kept an accepted command, and any urgent entry for its target explained one. Now only an urgent command of its own console, later than its first try, does.
It allows one thing that it did not: a first try's own index, told with `repeat: null`, may give way to another console's try.

**Wrong guesses.** The relay's refusal was first taken for 2.0.0's own; a run on 2.0.0 showed that it is new. At 600 nodes, `revoke --timeout 10` never outlasts its census however often it is run, which spoilt the first large run.

## The older scripts

These throwaway scripts each showed a bug of an earlier release, and are not in the repository. At 8d8b5795 all 16 reproductions hold, and 140 of the 175 older finds hold unchanged. Another 23 hold with the edit below, as do growth finds 4 to 9, four of them over TLS. Growth finds 1 to 3 are about speed, and are as open as before.

| scripts | what stopped them | with that edited | test |
| --- | --- | --- | --- |
| `rezoned_unit_gets_old_commands`, `rezoned_gate_obeys_old_command`, `gate_obeys_old_zone_command` | `--rename` needs a console | held | `test_names_and_zones_move_at_one_index_and_history_stays` |
| `name_moved_in_two_steps_moves_wrong_gate` | the same, and it awaited an alarm | held | `test_a_command_that_waited_while_its_name_moved_reaches_no_wrong_gate` |
| `zone_confirmed_after_console_restart` | likewise | held | `StaleConsoleStory.AStaleConsoleAwaitsTheMembersThatTheZoneHasAtTheCommandsIndex` |
| `condition_misses_new_zone` | `--rename` needs a console | held | `StaleConsoleStory.AConditionThatMissedItsTargetsNewZoneFails` |
| `routine_follows_urgent` | the same | held | `StaleConsoleStory.NothingOlderFollowsAnUrgentCommandAtANewMember` |
| `urgent_cancels_other_zone` | the same | held | the audit's "nothing is dropped without cause" |
| `retry_refused_after_rename` | the same | held | `ZoneStory.AConsoleAnswersARetryWhateverHasChangedSince` |
| `old_token_works_again` | the same | held | `test_an_installation_never_brings_a_changed_token_back` |
| `replaced_console_still_applies` | a replacement counts once it is on, and changes no key | held | `VerdictStory.AReplacedConsolesUnsignedCommandsAreForgedAndItsSuccessorsAreNot` |
| `retry_answered_with_forged_entry` | the same | held | `VerdictStory.ARevokedConsolesForgedTryDoesNotStopItsRetryElsewhere` |
| `replacement_gets_stolen_keys` | the same | held | `test_the_recipe_on_an_old_copy_ends_well_only_once_the_thief_is_out` |
| `forged_after_console_replaced` | the same | held | `VerdictStory.AMacThatWasOnItsWayToTheOldGateIsNotForgedAtTheNew` |
| `import_thrown_away_by_start_at_present` | an enrolment is one more entry | held | `LogImport.IsNotGivenUpForAnOrderToStartAtThePresent` |
| `interrupted_import_locks_node_out` | the same | held | `test_an_import_under_sudo_hands_over_what_an_interrupted_one_left` |
| `udp_deaf_after_replug` | another machine needs TLS | held | `test_multicast_is_heard_again_after_its_adapter_is_reset` |
| `udp_list_with_dead_hosts` | the same | held | `test_hosts_that_are_off_silence_no_others_in_a_list` |
| `bridge_lost_answers` | an expiry needs the bridge's `clock` | held | `test_every_command_of_a_long_outage_is_answered_with_its_true_fate` |
| `bridge_broker_crash_repeats_command` | the same | held | `test_what_a_crashed_broker_brings_back_keeps_its_age` |
| `long_messages_deafen_bridge` | the same | held | `test_messages_that_are_too_long_to_be_passed_on_hold_no_command_back` |
| `gate_exits_without_state` | the state is a folder | held | `test_without_its_state_it_outlives_a_report_that_contradicts_its_earlier_one` |
| `key_reused_after_new_disk` | other bytes under a key are another command | held, expecting that | `Retry.AnythingElseUnderAKeyIsAnotherCommand` |
| `wiped_console_takes_reused_key` | so is another condition: a client that reads its index anew for a retry now commands twice | | the same |
| `interrupted_rename_hides_bundles` | a rename writes no bundle, and the script never ends | | `test_renaming_and_retiring` |
| `forged_after_add_authority`, `former_console_history_forged`, `old_register_console_has_no_alarm`, `replace_during_add_authority`, `ignored_close_obeyed_after_upgrade` | no node runs without an authority | | `test_one_step_gives_a_released_mesh_its_authority`, which has no former console |
| `old_backup_advice_makes_second_authority` | the same | | `test_a_backup_from_before_the_authority_leads_to_no_second_one` |

`power_cut_seats_dead_boots`, `uneven_card_stalls_everyone` and `spare_voters_overstated` end as they do on 2.0.0.
**`grown_mesh_costs_too_much` is a regression:** 160 enrolments at once raise the cost to 1.07 and 1.17 in two runs, against 0.6.

## Again, after the last wrong answers and beside the speed work

All ran at a load of 50 to 110 on 32 cores. The audit's even seeds now compress, and every third has IP links.

| check | build | seeds | result |
| --- | --- | --- | --- |
| soak | 419d427b | 971013 to 971020, 983001 to 983012 | all held, 983011 once the checker knew [lists of keys](replaced-tests.md#after-f9a8c1f7) |
| soak, on seeds that had been tried | 419d427b | 971001 to 971012 | 11 held, and 971006 broke |
| soak | 36f3210b | 984001 to 984004 | three held, and 984002 broke |
| audit, 16 nodes | 419d427b; f7e2e90c; 36f3210b | 7201 to 7206; 7302, 7305; 7401 to 7406 | all held |
| audit, 16 nodes | 36f3210b | 1, six times | five held, and one met a late reason |
| soak; audit | b3a0646d | 985001 to 985003; 7501 to 7503, 7506, and 1 eight times | all held |
| audit, 16 nodes | d0ab0cba | 1, 7601, 7602, 7605 | three held. In 7601 a row kept an earlier state, with its true age, beside the next one's battery |
| the eight scenes | 419d427b | | seven pass with a UUID for a key, and the one on subjects as restated |
| two islands | f7e2e90c; 36f3210b | 11 to 13, 21 to 26; 31 to 33 | all held |

Both broken soaks break `installation_unknown_without_cause` alone. A command that waited through power cuts in a folder's first two minutes reads `unknown` for longer than the soak excuses. That is a known issue, and no false answer.

*Two islands* is a throwaway script in real time: 14 nodes on two UDP radios, and links of up to 600 ms each way that stall, slow down and break. It has a console with no radio, power cuts, emptied disks, a revocation and retries at other consoles. Half the seeds compress, and the last nine run `act` with timed moves.
It judges order, acceptance, ages, expiries, evidence and moves by the wall clock. Two nodes' `since_stamp_s` differed by up to 1.3 s.

| find | by | outcome |
| --- | --- | --- |
| A unit that had started at the present called a true command `forged` | `forged_at_the_present`, once in some 700 starts | [a cause that gives this](roster-in-the-log.md) is fixed. That run left no record to prove it the same |
| A receipt went from `delivered` to `unknown` | audit, seed 1, once | a console that was fetching the log cleared its receipts when its own try proved a repeat. Fixed, with the same caveat |

At f7e2e90c all 16 reproductions held, and 133 older finds and two of growth, unchanged. The 30 of the table above that end were stopped as before, and were not run with edits; nor were four growth finds that need TLS.
Two need `faketime` and two release 1.0.0, which were not at hand. The three that end as on 2.0.0 still do. `grown_mesh_costs_too_much` gave 1.02 and 0.68 on earlier builds, where growth finds 1 to 3 still broke.

## The whole list, at 6f80804c

| check | result |
| --- | --- |
| audit, 600 nodes, seed 6104 | 718,523 deliveries and 1,390 boots. Catch-up and cost were missed, and nothing else. The machine was busy, so the 130 s of load and faults were only 20 s of mesh time |
| soak, seeds 1210001 to 1210020 | **18 held.** 1210002 and 1210013 broke `installation_unknown_without_cause` alone |
| the 31 expected failures that had a cure, or [what stands for them](replaced-tests.md) | **30 pass.** A command of a folder's first 2 s still reads `unknown` |
| the eight scenes, with and without their triggers | all pass, with a UUID for a key and `handoff=false` |
| the 16 reproductions; growth finds 4 to 9; `scripts/demo` | all held |
| the 175 older finds | **171 hold:** 140 unchanged, and 31 with edits. Three end as on 2.0.0, and `grown_mesh_costs_too_much` gave 0.83 |
| growth finds 1 to 3 | two held. Gates beside a yard took 37.6 s to confirm on one seed of three |

In both broken soaks the example shown had waited at its console through a power cut, in the folders' first two minutes. No age was too small, and nothing was wrongly called `expired` or `before`. So that is no wrong answer, but the rule stands, and fails about one seed in ten.

The edits are those of [the table above](#the-older-scripts). The eight scripts that had none there now ran too, and held:

| scripts | edit |
| --- | --- |
| the six on a mesh with no authority | Release 1.0.0 itself runs the history, and then all stop for the upgrade. A unit that the script left on its old bundle is off until it gets the new one |
| `interrupted_rename_hides_bundles` | A running mesh. Killed at each step and run again, the rename must move the zone with one entry |
| `wiped_console_takes_reused_key` | The retry keeps its condition. With another it is another command, as the changelog says |

**A retry across versions of zstd** had been [foreseen](compression.md), and was real. With 1.5.7 at one console and 1.5.4 at another, 2 of 200 broadcasts near the signed length got blocks on either side of it.
Sent at once under one UUID, each read `unproven` and then `applies`, and both senders were told `repeat: false`. The program has carried its own zstd since 4c7c81bd, and the same script now finds no such broadcast.

## Beside the slot plan, quick views and events

*Meetings* is a throwaway script on real processes, at 30% loss. It lets wiped regions, power cuts, revocations, and dead or frozen consoles overlap, while senders retry at any console and three units run `act`.
It judges one order, acceptance, single delivery, the order of moves and each `done`. From seed 9 on, every saved event must also reach a reader at each console.

| check | build | result |
| --- | --- | --- |
| audit, 48 consoles on 64 nodes, seed 8101 | af7d2667 | held |
| audit, 16 nodes, seeds 8201 to 8206; 8301 to 8306; 8401, 8402 | eb3616cb with lifelines; 3a455cd4; 57ab73f0 | all held |
| soak, seeds 1220001 to 1220004 | c753ec66 | all held |
| meetings, on grids of 36 to 140 and lines of 40 to 140 units | several, the last four with the plan | ten of 13 held. Three of those upgraded a mesh of 2.0.0 under load, and one had lost its senders to a mistake of the script |
| the reproductions, and 36 finds on the order and disks | 20026e60 | as at 6f80804c |

The other three meetings ended before their verdict. One waited for a change of view after a console's death, without having made sure that it was admitted. Two gave up on a refill after three minutes.
At about ten commands a second, one in six of them long, a wiped region got only 1 to 3 entries a second. The simulator showed the same at 6f80804c, and it was not measured again after 338bd6f1.

Reading the code for events gave [two losses](events.md), which real processes confirmed. Both scenes pass since dbffa4d8.
**The audit has not run on 600 nodes since 6f80804c.**

## Release 4.0.0

**The problem.** The new promises were checked least. The audit's commands have no topic and no date, so it judges superseding only among urgent ones. The drill has both, but knows only in which scene a command was given. Nothing on real processes met a sector, a new incident or a `go-on` under load, and the audit had not run on 600 nodes for two releases.

**The choice.** A new check, `tests/audit/incident`, written from the manual, with tokens and spans made as `api.md` says. Adding the scenes to the audit was not tried: its judge takes for granted that there is one history, and it runs in the test suite, where one more real-time scene is one more chance to fail. The new one is run by hand.

It notes the medium's own time when each command is given, since a busy host slows the mesh, and real time would then call commands later that are not. One fault of each of its 18 kinds was planted in a record, by a throwaway script, and all were caught.

### What looked wrong, and was not

| what the first runs showed | cause |
| --- | --- |
| A span ended 10 s before its command was given. | The medium had run at 1.3 times real time in place of 2, and the console had booted since. It knows only the lag since its boot: 14.8 real seconds times 2, less 19.6, is that error. Real radios have no lag. |
| On 600 nodes, two retries had spans of 12 and 14 s, and lost to commands that were 3 and 6 s older. | The same lag, which a start must allow for. The judge now excuses both kinds by the measured lag. |
| A relay and a console gave different `superseded_at`. | The rival was a zone's command, and the relay said `may_be_superseded`. |
| After a `go-on`, the new side halted, and the story waited for ever. | The cut had left the base with 5 of 16 units, so that is as the manual says. The story now insists with `--abandon-mesh`. |
| The soak's `age_too_large`, on seed 52002. | A plain request came 8 s into a freeze, and counts from the freeze's start. That rule counted from the request. |

### The price of the rule

In 14 runs on this release's earlier builds, a command met a gate 4,991 times. The load is cruel, with most gate commands aimed at three gates.

| it | times |
| --- | --- |
| stood | 2,452 |
| lost to a later command | 2,240 |
| lost to one that was under 0.25 s older | 117 |
| lost to one that was 0.25 to 2 s older | 39 |
| **lost to one that was over 2 s older** | **143** |

Of those 143, 47 were urgent, and the worst lost to a command that was 30 s older. Nearly all of the 47 waited through the power cut. Their consoles had missed the rival, so their spans reach back over it, and of two urgent commands in doubt the first in the log holds. [The guarantees](../docs/operators/guarantees.md#which-command-was-later) state this, and senders are told. But a crew must give such a "close" again.

### Upgrades

Each followed [the manual's steps](../docs/operators/upgrading.md), with `systemctl` and `apt` left out.

| format | mesh | result |
| --- | --- | --- |
| 1, 2, 3 | the kept meshes, of six to eight nodes | Delivering 13 s after the start. A gate confirmed, and a sector and a new incident worked. |
| 4 | the kept folder, a lone console | The same, with no gate. |
| 5 | nine nodes of the real 65145115, with five gates and a siren | Every old entry kept its hash and verdict at all nine. A timed "close" ran through the stop, a gate that had been off skipped its "open", and an urgent "close" that waited at a cut-off console was carried out. |

`provision` lists the bundles to install only once. The first try on format 3 lost that list to a second run, and its console got no receipt from a replaced gate. The manual now says to keep the list.

### A crew's jobs, after their cures

About 25 scenes on nine nodes gave no wrong move and no false success. One found that a siren answered a call-off only after another plan had stopped sounding, which can take an hour. That is fixed. Three limits went into the manual: a run that waits at a cut-off console cannot be withdrawn, a timed step replaces an earlier "open" even if it is called off, and a unit of an unknown kind needs `test --topic`.

### The repeat, on the frozen build

[The table below](#the-runs-of-400) has the runs. The five upgrades held again. From a fresh clone, `scripts/demo` passed with a cost of 0.507, and the unpacked Debian packages ran their own copy of the walk-through. Two runs broke a rule, and neither was run again.

**The soak, seed 73002, `loser_is_told`.** A console that had been jammed for 19 s lacked 213 entries, and gave a `superseded_at` that was true but short, 26 times and for up to 37 s. The API had promised null until it could tell. A flag was added afterwards.

**The incident on 600 nodes, seed 73001, "a gate ends closed if it was told to".** The "close" was given some seconds after the `go-on` had ended. It was still queued at its own console after 15 s, and its retry at another was stamped 42 s after it was given. An urgent command does not expire at a console while an older one of its topic is open, but is logged with no time left, and this one had `expires_after_s` 0. The gate failed it as too old, and the consoles showed that. The judge takes the default expiry never to travel, which is false in just this case. It was left as it is, since the tests were frozen. The cure is to excuse an urgent "close" that waited over 30 s, and to demand its `failed` receipt. Why an urgent command waited so long in a working mesh was not traced. The gate itself was refilling for about 40 s after the `go-on`.

### After the last change

The last change of code was the flag `may_be_superseded` in a command's answer. Its author then ran the checks, whose judges others had written, on the final program.

| check | seeds | result |
| --- | --- | --- |
| incident, 600 nodes | 74001 | All 18 promises held, over 703,938 deliveries. This seed drew no power cut, and says nothing of the gate that stayed open on 73001. |
| incident, 16 nodes | 74002 | all held |
| audit, 16 nodes | 74001 to 74003 | all held, but for catch-up and cost |
| soak | 73002 | Held, with `loser_is_told` as [changed for the flag](replaced-tests/fourth-reading.md). Its timing is real, so the short list may not have come about. |

## The runs of 4.0.0

These are of release 4.0.0, on one busy machine with 32 cores, at 30% loss and on fresh seeds. Most are of a build just before [its last fix](#after-the-last-change), which the soak's seed 73002 needed.

| check | nodes | seeds | deliveries | result |
| --- | --- | --- | --- | --- |
| incident | 600 | 73001 | 703,885 | 17 of 18 promises held. **One gate stayed open,** as below |
| incident | 600 | 74001 | 703,938 | all held |
| incident | 16 | 73002 to 73007 | 111,472 | all held |
| audit | 16 | 73001 to 73006 | 70,606 | all held, but for catch-up and cost |
| drill | 14, and those added | 73001, 73002 | | all held |
| soak | 16, 12 | 73001, 73002 | | both held |

- **The open gate.** Just after the `go-on`, an urgent "close" with the default expiry waited 42 s to be stamped. Release 4.0.0 logged it with no time left, and the gate refused it. Such a command now carries no expiry.
- **Speed.** Under these overlapping faults, catch-up often takes over 5 s, and 16 nodes cost far more than 0.6 frames each. On 600 nodes the order stood for about 20 s after the power cut. Both are [known issues](../docs/operators/known-issues.md).
