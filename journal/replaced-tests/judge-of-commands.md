# Tests changed when the log came to judge which command holds

| test or check | change | what holds its promise now |
| --- | --- | --- |
| `AgeStory.OpenBugACommandOfAFoldersFirstSecondsIsNotOlderThanIt` | It passes, and lost its mark. | The same test. |
| `Proofs.ALoneCountermandOfAnyLengthNeedsASignature` | It builds the payload itself, since the writer is gone. | The same test. |
| `tests/fuzz/core_countermands.cpp` | Two demands on a lone countermand went, since their functions are private now: it rests on no later roster, and is no list. | The same input still reaches both. `FormerVerdicts.*` pins what they give. |
| the rules `a-repeat-cancels-nothing`, `a-remainder-is-not-cancelled` | They are noticed by another test. | `FormerVerdicts.*`, on logs that the last release judged. |
| two rules of `roster_rules.toml` on `passed_by` | Likewise. | `RosterAtNode.AStoredCommandStaysOverridden…` |
| the simulator's "a live command is never called expired" | **Eased** for an urgent entry with no time left and an unknown wait. A restarted console logs it so on purpose, so that it stands. | Every other entry is checked as before. |
| the simulator's "a console awaits the receipts of the targets where an entry stands" | **Eased** for a command that its sender was told is `forged`. The check reads the log without proofs. | Every other command is checked as before. |
| `test_a_kept_register_signs_the_next_order…` | The new kept folder has three orders. | The same test. |
| the search's "has delivered all", and the simulated application's cursor | They allow for a node that has started at the present, which no seed did before. | Every other node is checked as before. |
| the search's "a later try is a repeat of the first" | **Eased** where the reader says `unknown`, and its keys or the first try's console's have changed since. Nobody acts on such an entry. | Every other try is checked as before. |
