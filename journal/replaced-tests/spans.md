# Tests changed with the spans across a break

| test | change | why |
| --- | --- | --- |
| `CommitTrail.NoStartLiesInAHistory...`, `Giving.ASavedStartIsLowered...` | A start goes back to just past the base, and not to the base. | They demanded the fault: a doubt with the last delivered entry. |
| `OpenBug.TwoGiversKeepTheirOrder...` | It became the stories `StandingStory.GiversKeepTheirOrder...`. | The bug is mended. |
| The search's givers | A span on another clock also obliges a command to win, and takes away an urgent one's doubt. | The rule has that clause now. The former conditions stay. |
| `SpanCheck`, on width | It goes by the vaguest try at that console. | It had taken a refused try for the command's arrival. |
| The soak's `one_order` | `superseded` counts as `applies` between nodes. It must stand exactly where the unit that was asked about is in `superseded_at`. A relay that is asked about another unit may say `unknown`, with `may_be_superseded`. | That verdict is new, and depends on the reader's filter. |
