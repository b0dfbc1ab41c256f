# Anyone on a UDP link could push mesh time on

A known issue of the developers' own. A datagram states its frame's age, outside the frame's seal. A copy with a greater age made the frame seem early, and clocks follow the earliest.

The sender's random id has given way to a tag under the mesh's key, and a node knows its own echo by the frame itself. Dropping datagrams with a wrong tag would cut off a node that has missed a change of key.
So their age is taken to be the least possible, which can only make a frame seem late. The head keeps its size. It costs one HMAC for each datagram, at each end.

Test: `Datagrams.NobodyWithoutTheKeyMakesAFrameSeemEarly`.
