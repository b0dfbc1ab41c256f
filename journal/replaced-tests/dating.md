# Checks that changed with the rules of dating

| check | before | now | why it is as strict |
| --- | --- | --- | --- |
| `Givers::check_queues` in the fault search | An urgent command must not expire while an older one of its *topic* is `queued`. | It must not expire while an older one of its topic and *for one of its gates* is `queued` or `pending`, or has been accepted while it waited. | A command for another gate undoes nothing, and staying for it was itself a bug ([young-close-read-expired](../bugs/young-close-read-expired.md)). For a shared gate it asks more: the old form passed over a `pending` or accepted "open". |
| `Giving.AnUrgentCommandOutstaysItsExpiry…` | The entry has no time left. | It has no expiry. | The old expectation was the bug ([two-closes-left-a-gate-open](../bugs/two-closes-left-a-gate-open.md)). A routine try that stays must still have no time left, in `AKeyedTryThatAnUrgentCommandUndoes…`. |
| `test_no_wrong_clock_or_count_bars_a_new_command` | An "open" whose `given` starts a year ahead is carried out, and a later "close" too. | That "open" is refused. One that only *ends* a year ahead is carried out. Both times the "close" is. | Counting a start in the future as now was the bug ([phone-clock-step-opened-a-gate](../bugs/phone-clock-step-opened-a-gate.md)). The point of the test, that neither bars a new command, is checked as before. |
| `Endings` of release 3.0.0 | Deleted with its code. | Ported, less the state `cancelled` and the keys of 2.0.0. | That state is gone. Those keys are the known issue `former-keys`. |
| `Handshake`, since [put back](../bugs/slow-handshake.md) | Every hello was written at one instant. The deaf neighbour had 20 rounds. | Each is written when it is due. The deaf neighbour has 60 rounds. | A hello before its time no longer counts. The gap must still reach 10 s, but it now doubles every eighth try, which is [the fix](../bugs/slow-handshake.md). |
| The rare branch `dated_across_a_step` | An entry with a greatest age and no time since its stamp. | One with a greatest age, younger than the boot, and no `age`. | The time since a stamp is now known across a step. |
| `GivingModel` | Only an urgent command may be obeyed past its expiry. | So may a routine one behind a command that may itself be late. It *must* go if that one is obeyed late. | Dropping it was [a bug](../bugs/late-open-outlived-a-routine-close.md). |
