# A crashed broker brought a refused "open" back, and it was sent

Found by the tester of the connectors. The broker saved while it held an "open", which the console then refused. A minute after a "close", the broker crashed back to that save, and the gate opened.

**Cause.** The bridge dated each message by its cursor file, which said when the broker last held nothing. That trusted five things: that a broker never goes back, that it holds nothing back
when it answers a request, that a stream pauses, that the time of day runs through a power cut, and that nobody touches the file.

**Fix** (`CommandInbox`).
- The date is in the retained cursor, so it goes back with the broker. It is on the boot's clock, and unknown after a reboot. The bridge reads it on another connection before it takes a command.
- The bridge subscribes to that cursor, so each comes back through the commands' queue, as a mark. Whatever follows it is younger. That works in a stream too.
- Marks once a second would fill absent subscribers' queues. In silence, the old request moves the date on, in a second file that counts only with the mark that it names.
- An age cannot stop a command with no expiry, and a refusal leaves no key. So the file and the mark both count refusals. If they differ, what the broker holds goes in as run out.

**Wrong guesses.** A mark alone is no proof: Mosquitto 2.0.11 and 2.0.20 let a new message overtake a stalled queue (`db__message_insert`). So the bridge allows 65,535 messages in flight, and no queue forms.
That meets another limit: with `max_queued_messages` packets unsent, Mosquitto leaves one out until the next connection (`packet__queue`). So no mark counts after over 500 messages, and the bridge connects again.

**Cost.** Two lasting connections and a brief one. A command that waited through a reboot is sent only if it has no expiry. After a broker's crash, waiting commands count as old as its save.

**Not mended.** A command that is published late in an outage counts as old as the outage, and a wait before the bridge's broker, or of an entry after it, counts for nothing. MQTT carries no time to tell by.

Test: in tests/e2e/test_bridge_faults.py, `test_a_refused_command_that_a_crashed_broker_brings_back_is_not_sent`.
