# A countermanded retry followed the urgent one

- **Found by:** the fault search.
- **How it showed:** A console was lost with both, and its client retried the urgent one first.
- **Cause:** A retry said nothing of when its command was given.
- **Fix:** [Our clients date their keys](../order-in-doubt.md). It remains for other keys.
- **Test:** `KeyDate.*`, and `test_the_clients_retry_does_not_follow_that_of_a_later_urgent_command_from_send`.
