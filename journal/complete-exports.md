# When an export is complete

**Problem.** An export was `complete` unless its node had noticed a cut, which takes a relay up to 100 s. Killing all other nodes and exporting at once gave `complete` and code 0.

| option | verdict |
| --- | --- |
| Say "complete as of" the evidence's time | True, but a script reads the code, and would take the file as whole. |
| Renew the evidence, and compare its age with the mesh time since | Mesh time steps when a cut heals, which is just when it matters. |
| The same, by the client's steady clock | The test failed once in four runs. The likely cause is that the simulated medium stands still for a moment when nodes die. |
| **By both clocks** | Chosen. |

An export at an idle mesh now takes up to about 10 s longer, and 25 s just after a cut. A node that knows of its cut waits for nothing. The read token may renew the evidence, since otherwise its exports could never be complete. That costs less airtime than the census, which it could always call.
