# Checks that changed with the rules of dating

| check | before | now | why it is as strict |
| --- | --- | --- | --- |
| `Givers::check_queues` in the fault search | An urgent command must not expire while an older one of its *topic* is `queued`. | It must not expire while an older one of its topic and *for one of its gates* is `queued` or `pending`, or has been accepted while it waited. | A command for another gate undoes nothing, and staying for it was itself a bug ([young-close-read-expired](../bugs/young-close-read-expired.md)). For a shared gate it asks more: the old form passed over a `pending` or accepted "open". |
| `Giving.AnUrgentCommandOutstaysItsExpiry…` | The entry has no time left. | It has no expiry. | The old expectation was the bug ([two-closes-left-a-gate-open](../bugs/two-closes-left-a-gate-open.md)). A routine try that stays must still have no time left, in `AKeyedTryThatAnUrgentCommandUndoes…`. |
