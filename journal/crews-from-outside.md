# A crew's jobs, tried from the manual alone

Someone who wrote none of it tried plans, sectors, warnings and the silent test on nine nodes, through the CLI and a phone's page. Three zones were evacuated and confirmed in 15.9 s by the CLI and 18.6 s on the page, once each, with the last step at 15 s.

**Five answers were wrong.** All are [mended](#the-cures).

| how to see it | what happens |
| --- | --- |
| Run a drill and call it off. Cut a console off, and start a plan there or elsewhere. Give `run --call-off` at the cut-off one. | It ends with 0 and the drill's table. After the heal the plan goes ahead. Steps that are queued at that console cannot be withdrawn. |
| Send an urgent "close" at a cut-off console. Two seconds later, call off a plan elsewhere that would open that gate. Heal. | The call-off supersedes the "close", though it asks for no position. `nodes` shows no condition. |
| Give a gate the kind `Boom` and a test that fails. Test its zone, or name it beside a sound gate. | The test ends with 0, and says nothing of that gate. |
| Let a `seize` lose a race. | The holder keeps the sector, and is warned of its seizure. |
| Test a sound gate with `--id 10`, and then a failing siren with the same id. | It ends with 0 and the gate's table. `send` refuses a key that is used again. |

**The manual did not warn of these:**

- `--finish` reopens gates after a later urgent "close", with no preview.
- Calling off one plan drops another's waiting step at a shared siren.
- Five newer runs push a waiting plan off the page, with its button to call it off.
- The offer of a sector takes the banner from an unseen warning.

**Smaller:** an en dash makes another sector than a hyphen. `--timeout` seems to count for each phase. A plan's check passes a mistyped action, and does not name an unknown zone. A battery with no `capacity` file shows no level. A blank warning is sent.

**What held:** the walkthrough; calling off and finishing from a second console; rezoning; three races for a sector; `new-incident`; 91 variants of a plan's file; and markup.

**Not tried:** larger meshes, long logs, swaps, the Python client, the warning's sound, TLS, `sign-off`, and finishing, calling off or completing a sector's step on the page.

## The cures

Each has a test that failed on the code before it, but for `--timeout`.

| fault | cause | rule now |
| --- | --- | --- |
| A call-off superseded a "close" | It was an urgent command of the topic `gate`, like any other. | A call-off is a rival only of the commands with its remark. |
| A cut-off call-off reported the drill | The CLI chose "the last run" from an old log. That run needed nothing, so nothing showed the cut. | The console chooses, and logs a routine note beside the call-offs. It answers by the log up to that note, which is also behind its own queued runs. `--finish` had the same fault, and has the same cure. |
| A call-off dropped another plan's step | A siren's call-off was "stop", which ends everything. | Every unit gets `call-off`. A siren's `act` stops, unless its last move was another command's. |
| `--finish` reopened gates | The step was dated anew. | A step is left out if one of its units has had a command of that topic since the run began. |
| A test left a unit out | It took only units whose kind has the topic. | It takes all that would owe a report of `send`. |
| An id gave another run's table | Nothing compared the steps. | They are compared. |
| A lost `seize` warned | The warnings did not know which steps had counted. | They ask the sectors' reader. If that is in doubt, the warning stands. |
| A plan left the page | The list had the newest five. | It also has any run with a start still to come. |
| An offer took the banner | The newest came first. | The urgent come first, and the banner counts the rest. |

### The call-off that superseded

| option | verdict |
| --- | --- |
| A topic of its own, as a test has | It no longer supersedes its own step, if that was still queued behind a cut. `act` would have to remember call-offs, through swaps too. |
| Date it at the run's start | Any command since then supersedes it, though the gate still holds the timed step. |
| A span from the run's start until now | It is in doubt with the "close", and the second in the log loses. |
| Supersede only within the subject `run` | Another plan's "close" is still lost. |
| The core reads `TOPIC call-off: remark` | Chosen, for 20 lines. It is the only place where the core reads a command's words. Any other spelling supersedes as before, and its loser is told. |

### Wrong turns

- The first cure of the cut-off call-off went on, after the heal, to call off the run that had come to light. But a crew that means its drill would then end a true evacuation that it has never seen. It now ends with 1 and names that run.
- The first cure of the shared siren sent "stop" unless the log had a later command there. That missed the reverse, in which a waiting step is called off while an earlier plan sounds. Only the unit knows what it is sounding, and the rule there is shorter.
- One test named a relay beside a siren, and expected 0. A relay in no zone has a blank kind, so that test had pinned the fault. It now names a gate in a test of sirens.

### The smaller ones

A sector's name goes by its look, as the roster's check of names does. A `--timeout` counts for the whole job. A battery's level may come from its charge or energy. A blank message is refused, an unknown zone is named, and a start may be written `15.0`.

A mistyped action after a topic, as in `gate clsoe`, still passes a plan's check. Only the unit's `act` knows its actions, and they are not on the air.

### Could the core go by fields alone?

It would need a mark for a call-off, and a field that a step shares with it. The subject is `run` for all runs, since the reader follows it. Keys differ with the words. The giver is left out where it would cost a frame, and a plain request has none. A new field would change the air. So the core compares the words. The hash covers them as they travel, and every bundle has the same dictionary. Entries of earlier releases have no span, and are nobody's rivals.

## A second trial

The same kind of tester played 25 scenes on the mended code. No answer was wrong, and no unit moved wrongly.

- A siren confirmed a call-off only when another plan's sound had ended, which may take an hour. It now does so meanwhile.
- A run that is queued at a cut-off console still cannot be withdrawn. The call-off ends with 4, or names the run after the heal.
- A later timed step replaces an earlier unsafe one as it arrives, so calling the later plan off does not bring that back.
- A unit of unknown kind is in both steps of a test, so only `--topic` lets it pass.
