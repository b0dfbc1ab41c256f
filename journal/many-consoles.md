# Sixty-four live consoles

A 33rd console had to wait for a place. Sets of sources now have 64 bits.

**Stored views had to keep their bytes,** since a view's name is a hash of them. Earlier formats use the list lengths 33 to 35 as marks, so longer lists skip those three. A set's upper half follows only if it is not empty.
The largest decision outgrew a notice of 1,024 bytes, which now has 2,048. At a post, up to four share a reserved slot.

The guess was that 73 watermarks in a frame's 60 to 160 spare bits would be the limit. It was the hello: two bytes for each console left almost no room for links, so slots were chosen blind, and nodes kept calling.

| 995 nodes, 64 consoles, 10 commands a second; one run each | p99, s | cost | frames that collided | hellos |
| --- | --- | --- | --- | --- |
| only the wider sets | 5.36 | 0.683 | 34% | 34,152 in 130 s |
| **a hello has the remoteness of only the six nearest consoles** | 2.61 | 0.577 | 18% | 5,899 in 100 s |

The second run also had the changes of others that had landed in between, none of them aimed at this. Light loads, and 64 consoles at one post, were not measured.
