# The MQTT bridge

Dispatch systems speak MQTT, and a script around `log --follow` and `mosquitto_pub` loses entries whenever either end restarts. The bridge must leave no gap
and make no command twice. Most of the design follows from what MQTT and Mosquitto 2.0.11 turned out not to promise.

| assumption | what is true | so |
| --- | --- | --- |
| An acknowledged message is safe | Mosquitto acknowledges from memory, and saves every 30 minutes by default | the cursor is also a retained message, which a crash takes back along with the lost entries |
| An acknowledged message was taken | in MQTT 3.1.1 a message that the access list refuses is acknowledged too | MQTT 5 only, and the reason code is checked |
| A redelivery can be recognised | packet ids are used again, a sender's own repeat is a new message, and the library does not pass the DUP flag on | every command must bring a retry key. A hash of the message would swallow a second "close gate 7" |
| The library acknowledges after its callback | before it (its issues 118 and 2884), so a kill in between loses the command | in threaded mode it only queues the acknowledgement, and our loop writes that after the submit |
| A retained command comes once | it comes at every subscription, and after 4,096 commands its key is forgotten | the subscription asks for no retained messages, and one that has the flag is refused |
| A session with an expiry outlasts the broker's restart | not if it began with a clean start: the restart test lost its queued commands, and the saved file lacked the session | a bridge that takes commands never starts clean |

Taking away the retained cursor, the threaded mode or the subscription's option each made one test fail.

## Where the cursor lives

- **In a file alone.** A killed broker loses what it had acknowledged, and a lasting subscriber sees a gap.
- **At the broker alone.** No file is needed, but a broker without persistence would get the whole log again at each restart.
- **Both, and the lower counts.** Chosen. Each is saved once a second, so a restart repeats at most that much, plus what the broker lost.

A broker with no cursor gets the whole log again after all, since [its save may predate the bridge](bugs/bridge-broker-crash-gap.md). A gap remains possible if it drops a slow subscriber's messages.

## Old commands

A lasting session would hand over an "open" from hours ago, with a fresh expiry. MQTT dates no message: its expiry interval counts down at the broker, but from a value that only the sender knows.

- **Drop what waited over 60 s,** by a session that expires and a clean start. This came first. The sender got no answer, and a wait of 59 s did not count against an expiry of 5.
- **Let the bridge answer "expired".** That is false of a redelivery which the console had taken.
- **Send a dated mark through the broker.** It would pass through every subscriber's queue, once a second.
- **Bound the wait, and let the console judge.** Chosen. Each second the bridge makes a request that changes nothing. If no command comes before the answer, the broker held none, and the cursor file
  gets the request's date. That date's age goes with each command as `waited_s`, and the console's rules for retries and expiry give the answer. This also covers a suspended bridge and a broker that was off.
  The price is that a command published late in an outage counts as old as the outage.

That bound was wrong in five ways. [The marks that mend it](bugs/bridge-broker-crash-sends-refused.md) go through the broker only while something happens.

## A clock that senders echo

Marks bounded only the wait at this broker. Paho holds a message back while it is disconnected, and it then passed for new. And one that was published late in an outage counted as old as the outage.

| option | verdict |
| --- | --- |
| The sender's time of day | It may be anything, and so may a unit's. |
| MQTT's message expiry | It does not count in the sender's library, and MQTT 3 has none. |
| **The sender echoes a reading of the bridge's boot clock** | Chosen. A message cannot be older than its reading, wherever it has waited. |
| Demand that reading of every message | It would stop each sender that follows the manual of 2.0.0, also for a "close". |

So a message with no reading still goes out if it asks for no expiry of its own, and its age is unknown at every node. Marks remain only to tell a backlog, and date nothing.
`after_clock_s` covers an outage, in which no readings come. It is cut by 0.1% for drift, and refused if it reaches into the future.

On the log topic, an age is false as soon as the entry waits. To drop the fields would break readers, and one that tests for a missing `expired` would act. So they stay, and say that the age is unknown.

The reading is about 47 bytes a second to the broker, at QoS 0, so that it fills no queue. An undated broadcast now carries its wait on the air, as every command with a wait does.
The list of commands that lack a fate is a journal beside the cursor, which costs one sync for each message.

## One connection or two

The bridge takes commands on one connection, and publishes on another. With `use_username_as_clientid`, Mosquitto gives both one id, so they evicted each other for ever, with no word on why.

- **One connection for both.** It was built, in `0264511a`, and worked with that setting. But it failed the test of 60 commands at a slow node.
  A client may have 20 messages unacknowledged, and the broker's acknowledgements come behind its whole backlog. So answers stop while commands go on being taken, and a crash would lose every refusal among them.
- **The same, with few commands in flight.** Mosquitto then [lets new commands overtake old ones](bugs/stale-open-follows-close.md). Not built.
- **Two connections, and name the setting.** Chosen. After a session that never came online, the bridge opens two idle connections. If the second ends the first three times in a row, the bridge ends and gives the remedy.

## One topic for each node

A retry key holds at one console. With one topic for a whole mesh, a second bridge added for safety would have sent every command twice.

## Speed

From a console of 6,000 units to a local Mosquitto with no subscriber, 100,000 entries of 200 bytes took 22 s and 2.6 million took 609 s, in 13 MB. That is 140 times the mesh's peak
rate. Going faster would only overrun subscribers' queues, so the bridge still waits for each 256 entries to be acknowledged before it reads on.
