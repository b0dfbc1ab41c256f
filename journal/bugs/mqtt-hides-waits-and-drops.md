# MQTT hides a wait before or behind the bridge, and a full broker's drops (open)

Known issues of the developers' own. What reaches the bridge was looked at on Mosquitto 2.0.11, in MQTT 5.

**A full broker.** With room for ten messages, the twelfth was acknowledged to its sender with success, and the returning subscriber got ten and no word of the rest. The bridge never sees the key, so it cannot answer.
It could tell that the queue had been full, by a mark that does not come back, but not whose command was lost. The missing answer says more, and the manual's remedy for that is safe: the same key again.

**A wait before the broker.** A message that a library held back has the same bytes as a fresh one. A message's MQTT expiry comes only as what is left of it, 96 of 100 s, with no word of the whole.
To count whatever comes soon after an outage of the broker as old would drop a live "close", and miss a sender that was away alone. Only a date from the sender would do, on a clock that it shares with the bridge, and released senders give none.

**A wait behind the bridge.** A broker changes no payload. Given an MQTT expiry it would drop the entry, and leave a gap in a log that is promised whole. Entries have their time of day, by which a subscriber with a clock can judge.

**Tests,** all expected to fail: `test_every_command_that_the_broker_took_is_answered`, `test_a_command_that_waited_before_the_broker_is_not_sent_as_fresh`, `test_an_entry_that_waited_at_the_broker_does_not_pass_for_fresh`.
