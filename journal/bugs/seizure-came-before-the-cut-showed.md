# A seizure took effect before the lost console knew that it was cut off

The tester of the page cut a truck off, and seized its sector. The seizer read "yours" after 6 s, and the truck read "Cut off" only after 11 to 14 s.

**Cause.** A seizure was answered as soon as it was in the log.

**Fix.** A sector is *settling* until the console that lost it has the entry, or for 15 s of the node's clock from when this console first read it. An entry that is surely 30 s old has settled. The route holds the answer to any `take`, `accept` or `seize` until then, so all three clients wait, and a release or a second seizure is no way round. The list says `settling`, and the page does not yet say "yours". Only the answer waits: the holder still follows from the log alone.

**Cost.** Seizing from a truck that is gone takes 15 s longer, times the radio's slow-down.

**Tests.** `test_a_seizure_waits_until_the_lost_truck_would_know_of_its_cut`, through each client, and `test_no_step_gets_round_a_seizure_that_is_settling`.
