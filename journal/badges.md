# Showing that a frame and an entry are of this history

## The problem

A neighbour was trusted until a full label showed it to be a stray, and that was forgotten after five minutes. Data frames have no room for a name. So a stray's symbols entered the decoder, and its entries the log: see `bugs/strays-frames-decoded.md` and `bugs/refill-from-a-stray.md`.

## Frames

Only the last option was built. The others were judged on paper.

| option | outcome |
| --- | --- |
| keep kinship by boot | A boot that was kin in one view can follow the other side's decision into the next. To ask again in each view means waiting up to 36 s for a hello. |
| the view's name in the associated data | Sound, but a node that is a view behind learns that from data frames, and would be deaf to them. |
| a longer name in full labels | Does nothing for data frames. |
| the name as a mask on 16 bits of the tag | Chosen. Each frame shows its own view, nothing is remembered, and no frame grows. |

What is decoded still has a tag of 48 bits. The head of a frame from another view has 33: it measures a link, sets the clock within a few slots and can prompt a request. A strange mask raises no alarm and ends no key, since anybody can change one.

Two histories with the same view number have the same badge once in 32,768, where it was once in 256. Notices and checkpoints must cross views, so they keep the founding, now in 7 bits, and 8 bits of the view. For those with no full label, kinship by boot is used after all. A hello pays for the founding with a byte of its tip's hash.

## Entries

| option | outcome |
| --- | --- |
| deliver a refill only when it meets the checkpoint's hash | Safe, but one wrong supplier spoils a run of any length, so it needs the next rule too before it ends. |
| take entries only within one view's name, and serve only what is shown to lead to the tip | Chosen. By induction, all that is served in a view is of its history. |

The hard case is a stray that has overheard the mesh's checkpoint, and so has its name. Its old entries are in doubt, and no fetched one ever follows them. It still uses them to decode, and may pass garbage on. So a garbled entry may not choose how many bits check it, and no number of them halts a node.

At first, refill frames from any other view were dropped whole. A refill then stalled in each change of view while its servers filled the air, and one power cut took 27 s to recover from, for 24. So their wants are still heard, and a node decodes those of the view that it has just left by a decision.

## Cost

No byte, but for 6 to 8 bits in the hellos of a node that shuns. A masked frame takes two passes of the cipher to open. A neighbour in a later view serves no refill until the views are level. A stray halts 70 s later than it did.
