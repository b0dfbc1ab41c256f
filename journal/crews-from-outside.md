# A crew's jobs, tried from the manual alone

Someone who wrote none of it tried plans, sectors, warnings and the silent test on nine nodes, through the CLI and a phone's page. Three zones were evacuated and confirmed in 15.9 s by the CLI and 18.6 s on the page, once each, with the last step at 15 s.

**Five answers were wrong.** The causes here are guesses, and none has a test yet.

| how to see it | what happens |
| --- | --- |
| Run a drill and call it off. Cut a console off, and start a plan there or elsewhere. Give `run --call-off` at the cut-off one. | It ends with 0 and the drill's table. After the heal the plan goes ahead. Steps that are queued at that console cannot be withdrawn. |
| Send an urgent "close" at a cut-off console. Two seconds later, call off a plan elsewhere that would open that gate. Heal. | The call-off supersedes the "close", though it asks for no position. `nodes` shows no condition. |
| Give a gate the kind `Boom` and a test that fails. Test its zone, or name it beside a sound gate. | The test ends with 0, and says nothing of that gate. |
| Let a `seize` lose a race. | The holder keeps the sector, and is warned of its seizure. |
| Test a sound gate with `--id 10`, and then a failing siren with the same id. | It ends with 0 and the gate's table. `send` refuses a key that is used again. |

**The manual does not warn of these:**

- `--finish` reopens gates after a later urgent "close", with no preview.
- Calling off one plan drops another's waiting step at a shared siren.
- Five newer runs push a waiting plan off the page, with its button to call it off.
- The offer of a sector takes the banner from an unseen warning.

**Smaller:** an en dash makes another sector than a hyphen. `--timeout` seems to count for each phase. A plan's check passes a mistyped action, and does not name an unknown zone. A battery with no `capacity` file shows no level. A blank warning is sent.

**What held:** the walkthrough; calling off and finishing from a second console; rezoning; three races for a sector; `new-incident`; 91 variants of a plan's file; and markup.

**Not tried:** larger meshes, long logs, swaps, the Python client, the warning's sound, TLS, `sign-off`, and finishing, calling off or completing a sector's step on the page.
