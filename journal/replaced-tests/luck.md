# Tests replaced so that luck fails none

| test | change | what holds its promise now |
| --- | --- | --- |
| every `SEEDED_STORY` | CTest plays each seed in a process of its own, and then judges the figures. | The same code judges the same seeds by the same limits. A seed that leaves no figures fails the story. |
| `expect_open_bug()` inside a `DRAWN_STORY` or a `SEEDED_STORY` | The bug must show on one of 16 draws, not on the first. In a `TEST` nothing has changed. | A cure still fails the test. A change that only makes the bug rarer no longer does. |
| `RevocationStory.TheKeyWaitsUntilTheVotersThatRemainHaveTheLog` | The voter now crashes within 1 ms of the new view, not 100, and the story is drawn until that voter lacks the view. It had failed on 12 of 25 draws, in which the voter had vouched already. It now misses its scene on 1 of 41. | Itself, with every expectation as it was. It still fails without the rule `the-next-view-works-first`. |
| `test_a_comparison_names_the_runs_that_only_one_build_fails` | Moved to `test_compare.py`, and reads the new table's title. | Itself. |
| `test_the_judge_takes_no_list_of_cancelled_keys_for_an_invented_command` | An urgent command no longer cancels those that wait, so no list of their keys is sent. A roster order is now the entry of the mesh's own, beside the same burst, and the run must succeed where it had to fail. | `test_the_judge_takes_no_entry_of_the_meshs_own_for_an_invented_command` |
| the audit's `dated_from` | It took a copy's answers for signs that the frozen original ran, and so blamed a request that came 3 ms after the thaw for counting from the freeze. It now goes by the answers of the process that was asked. | `test_a_request_counts_from_before_a_freeze_until_the_original_itself_has_answered` |

## A miss of the islands' story

Seed 8 of `TheOrderResumesAfterEachOf32Consoles…` took 120 s, against a limit of 60. On seeds 650788 to 650803, 65145115 missed 1 of the 15 that ended in time (82 s), and this build 4 of 16 (82 to 138 s). Both have the miss, so its row records it. The retrial on seeds 457610 to 457633 found luck: 65145115 had a median of 24.9 s and a worst of 255.5, and 8f5b214a 23.2 and 172.8. Four of the old build's seeds passed the recorded worst, and one of the new one's.
