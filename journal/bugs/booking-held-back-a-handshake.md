# A booked refill held back a console's first command

**Found by** a story that missed its limit after [badges](../badges.md) changed one frame's fate. After a power cut, a console stamped nothing for 8 s once the order had resumed.

By the code it was waiting for an echo of its clock's name, and a booked refill outbids the hellos that carry those. A first guess, that votes were starved, was wrong: no message was waiting.

A node that owes such a hello now treats booked slots as unbooked. On the story's eight seeds the median fell from 18.3 to 17.1 s, and the worst from 26.3 to 19.4 s.

**Test.** `BookingStory.TheOrderResumesAfterAPowerCutWhileASwappedRelayRefills`.
