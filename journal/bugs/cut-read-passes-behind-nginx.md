# Behind nginx, a read that was cut off passed for the whole

Seen once by the last tester. An HTTP/1.0 client got one entry of three, with status 200 and a clean end, from a node that had restarted out of reach. It repeats every time.

**Cause.** The node reset its connection, but nginx has no way to pass that on to such a client. It ends an answer of unknown length by closing, whatever the reason.

**Fix.** It covers every answer in JSON Lines that has an end. Asked in HTTP/1.0, as nginx asks, the node gathers up to 64 KiB, and sends that with its length, or the true refusal. A longer or chunked answer begins only with its first line, and the end of its newest line is held back until the next follows. So what a cut or a kill leaves does not parse.

**Cost.** 64 KiB for each such reader. A filtered read sends no head until its first match, so `log` waits for that without a limit.

**Left.** A client in HTTP/1.0 must parse a long answer to see the cut. If the reset discards bytes that a slow proxy had not taken, the rest may end at a line's end by chance. Only a length would show that, and a long log has none until it has been read.

**Test.** `test_a_read_that_is_cut_off_behind_nginx_does_not_pass_for_whole`.
