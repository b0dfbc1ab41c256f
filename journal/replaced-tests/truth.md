# Tests changed with the last known wrong answers

[The mends](../last-wrong-answers.md) deleted no test.

| test | change |
| --- | --- |
| The inbox's command with no topic, the late starter's siren, the stranger's 60 calls, a "close" long after a boot out of reach | Each had to fail, and now must pass. The last moved to the standing stories. |
| `InboxPlace`'s drawn logs | They also draw empty topics and damage. |
| The audit's `place_in` | It reads the cursor's new form. |
| The search's budget of wiped voters | **Eased.** A gate that starts at the present counts as wiped, as the guarantees now say. |
| The search's "skipped unasked" | **Eased.** A gate notes that it asked. The check had looked for the saved order, and a node that has heard the mesh saves none. |
| The soak's `lower_bound_too_large` | **Eased.** A request with no token that came in a freeze counts from the freeze's start, as the rule on expiry did already. |
| The soak's `caught_up_stays` | **Eased.** A node whose disk was filled, and which says that it is failing, may say that it is behind. |
| Six scenes that run `go-on` | They also await the pause. In an idle mesh, voters can show as missing before anything waits for them. |
| `test_a_close_that_waited_for_a_go_on...` | It waits its 60 s by the mesh's time. On a busy machine it had cut the power before the pulse. A "close" that may be from before the boot then loses to the last entry, and is told so. |

## The weaker checks of [the second reading](second-reading-of-the-mends.md)

| check | now |
| --- | --- |
| The search's remedy for rival histories | It signs as the tool does, at a unit where the tool would. |
| An IP greeting's cost | Its true size. |
| A drill's event that waits at a forgotten unit | Played beside its twin. |
| `SpanCheck`'s demand of width | It goes by the try that was taken. |
| The forked ribbon's cost, the moving buttons, the 3 s wait, the forecast's light wait, the budget's tests | Not changed here. |
| The mutant `testify-before-a-history`; that an owed command ever comes, in the audit | Still no test. |

## Read a second time

- `b68dc9ea` changes no test. It adds a retry to the product, with no test and no traced cause.
- `only_a_caught_up_node_answers`, in `7ce48948`, is stricter about refusals. It lets a disk pass that fails from its boot on and never refuses, but `no_answer_is_short` covers that.
- `outlast_the_founding` only sets a scene. But it shows that a command of 200 bytes takes two frames in the first 12 s after a break.
