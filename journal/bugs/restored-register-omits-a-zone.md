# A restored register left an added gate out of its zone

- **Found by:** the tester of the clients.
- **How it showed:** `provision --data` ended with 0, and the zone was confirmed without the gate.
- **Cause:** A console's bundle listed the id, so the register took it for a unit whose label must be kept. It had none.
- **Fix:** Only ids that the log or the founding roster lists keep their labels.
- **Test:** `test_roster_past.py`.
