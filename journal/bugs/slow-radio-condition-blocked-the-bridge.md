# On a slow radio, one MQTT condition blocked the bridge for minutes

**Found by** the second tester of the clients. An urgent "close" behind it waited, or expired.

**Cause.** The console awaits a condition's index for 5 s times the slow-down. The bridge hung up after 15 s, and got the message again.

**Fix.** Where that wait would be over 10 s, the bridge refuses at once a condition that is past the log.

**Cost.** On such a radio, a sender that has read a console which is further on must publish again.

**Tests.** `test_on_a_slow_radio_the_bridge_awaits_no_condition`.
