# A bridge without --commands filled the queue for commands

Found by the tester of the console. After `max_queued_messages` cursors, the broker dropped a "close" unanswered.

**Cause.** The lasting session for commands subscribes to `cursor`, for its marks, and the broker queued every cursor for it. To unsubscribe it, a bridge would have to connect as it, and so take its commands.

**Fix.** Such a bridge publishes its cursors with QoS 0, which is retained but not queued. The first of each connection has QoS 1, so that a refusal shows.

**Cost.** One place in the queue for each connection. Mosquitto's `queue_qos0_messages` must stay off, as it is by default.

**Test.** `test_a_bridge_without_commands_leaves_room_for_them`.
