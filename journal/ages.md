# A delivery's age

## The problem

Stamps follow mesh time, so mesh time less the stamp looks like an age. But after a field-wide power cut mesh time goes on from the
last saved stamp: "open gate 7" from before an hour's blackout would read as seconds old. Wall clocks are no help, as they may be
stepped by years.

| option | why not, or why |
| --- | --- |
| unknown only for stamps before this node's last saved one | the dangerous command is the one just after it, which another node saved |
| known only in views decided after this boot | a gate that restarts in a steady mesh would never know an age again |
| every hello says since when mesh time has been unbroken | exact, but costs air for ever, and every transport would need it |
| known once this boot has evidence that the mesh is running | chosen |

There are two kinds of evidence. A view that names this boot was made after it. Or the order's frontier is seen within 5 s of mesh
time, 10 s or more after mesh time last leapt and past the view's start; every voter restarts in a blackout, so the frontier cannot
move on without a new view. A leap of over a second voids either.

The second kind is not a proof. It would be fooled by a part of the field whose saved frontier is over 10 s ahead of this node's, and
that boots just as this node's mesh time passes it.

## Stamps ahead of time

The first version added a fixed 1.1 s. A new console's stamps start 2.3 s past its view's start, and further after several quick
views, so that could understate. The gauge now measures that lead at each view and adds it to the stamps concerned.

## The wait at the console

A command with targets carries its wait, in one byte. A plain 200-byte command must fit one frame, so it carries nothing.
