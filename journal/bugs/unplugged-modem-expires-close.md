# An unplugged modem made live entries read expired

**Found by** the tester of the clients' record. Seconds into an expiry of an hour, an entry read `expired` for as long as the modem was out.

**Cause.** The host dropped all ages whenever the radio did not answer. But only a simulated medium's clock stops with the radio.

**Fix.** A port says whether its clock can be believed, and a modem's always can.

**Test.** `test_an_unplugged_modem_expires_no_entry`.
