# The goodbye of TLS made an expired command fresh

- **Found by:** the tester of outside programs.
- **How it showed:** An "open" with an expiry of 20 s opened the gate after 32 s, since its client had hung up on the frozen console.
- **Cause:** The kernel dates only a connection's last bytes.
- **Fix:** If bytes follow a request that lay through a stall, its expiry counts from the stall's start, and its entry claims no greatest age. Its place and its least age still count from the last bytes. So such a command may expire sooner than it had to.
- **Test:** `test_stalled_requests.py`.
