# Receipts

## The problem

A target must answer a console that may have moved, restarted or be out of range. There are no routes, so any answer is a flood.

| option | why not, or why |
| --- | --- |
| receipts as commands in the order | every target would be a source, and there are 32 at most |
| a notice for each command and target | two floods each, and the bulletin grows with the load |
| one notice a target: "delivered through N" and its last reports | a later notice makes up for a lost one; chosen |

## Holding notices back

100 nodes on a grid at 30% loss, over MPL, 30 commands at one a second, means of three seeds. Each target's application reports within
0.1 s. The rival is the same code with both waits set to zero. Commands without targets cost 2.02 frames a node there.

| waits | targets | notice frames a command and node | submit to "done" |
| --- | --- | --- | --- |
| none | all different | 1.28 | 1.68 s |
| 0.5 s for the report, 2 s between notices | all different | 0.83 | 1.41 s |
| none | one gate | 1.20 | 1.70 s |
| 0.5 s, 2 s | one gate | 0.46 | 2.39 s |

Waiting saves a third of the frames, and is faster too, when targets differ. A busy gate answers 0.7 s later for under half the frames.

## Retiring them

Neighbours whose bulletins differ keep talking, so all must drop the same notices. Timers differ between nodes and restart with them,
and mesh time stops in a power cut. The log's tip is the same wherever the mesh has settled, so a notice's version is its author's
tip, and a node keeps the 256 highest that are within 4,096 entries of its own. A property test offers notices in opposite orders
and compares the bulletins.
