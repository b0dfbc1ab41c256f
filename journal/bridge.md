# The MQTT bridge

Dispatch systems speak MQTT, and a script around `log --follow` and `mosquitto_pub` loses entries whenever either end restarts. The bridge must leave no gap
and make no command twice. Most of the design follows from what MQTT and Mosquitto 2.0.11 turned out not to promise.

| assumption | what is true | so |
| --- | --- | --- |
| An acknowledged message is safe | Mosquitto acknowledges from memory, and saves every 30 minutes by default | the cursor is also a retained message, which a crash takes back along with the lost entries |
| An acknowledged message was taken | in MQTT 3.1.1 a message that the access list refuses is acknowledged too | MQTT 5 only, and the reason code is checked |
| A redelivery can be recognised | packet ids are used again, a sender's own repeat is a new message, and the library does not pass the DUP flag on | every command must bring a retry key. A hash of the message would swallow a second "close gate 7" |
| The library acknowledges after its callback | before it (its issues 118 and 2884), so a kill in between loses the command | in threaded mode it only queues the acknowledgement, and our loop writes that after the submit |
| A retained command comes once | it comes at every subscription, and after 4,096 commands its key is forgotten | the subscription asks for no retained messages |
| A session with an expiry outlasts the broker's restart | not if it began with a clean start: the restart test lost its queued commands, and the saved file lacked the session | a clean connection only clears the old session, and a second one begins the new |

Taking away the retained cursor, the threaded mode or the subscription's option each made one test fail.

## Where the cursor lives

- **In a file alone.** A killed broker loses what it had acknowledged, and a lasting subscriber sees a gap.
- **At the broker alone.** No file is needed, but a broker without persistence would get the whole log again at each restart.
- **Both, and the lower counts.** Chosen. Each is saved once a second, so a restart repeats at most that much, plus what the broker lost.

A gap remains possible if the broker's last save is older than the bridge's first connection, or if it drops a slow subscriber's messages.

## Old commands

A lasting session would hand over an "open" from hours ago, with a fresh expiry. The session expires after 60 s, but that covers neither a suspended bridge, whose socket holds the
message, nor a broker that was itself off. So the bridge dates its cursor file every second, and starts clean if that is a minute old.

## One topic for each node

A retry key holds at one console. With one topic for a whole mesh, a second bridge added for safety would have sent every command twice.

## Speed

From a console of 6,000 units to a local Mosquitto with no subscriber, 100,000 entries of 200 bytes took 22 s and 2.6 million took 609 s, in 13 MB. That is 140 times the mesh's peak
rate. Going faster would only overrun subscribers' queues, so the bridge still waits for each 256 entries to be acknowledged before it reads on.
