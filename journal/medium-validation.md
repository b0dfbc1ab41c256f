# Checking the medium against theory and ns-3

Every result rests on the simulated radio, so it needed checks that do not come from its own rules.
docs/medium-validation.md has the figures.

**Theory.** The textbook ALOHA curves assume endless senders. With 50, the slotted curve at load 2 is 0.276 and not
0.271, which is most of the 0.008 that the test allows. The test therefore uses the finite formulas, and checks those
against the textbook's as well.

**Which layer of ns-3.** With its MAC, ns-3 adds back-offs and headers that Emberline does not have, so a difference
could come from either. Driving the PHY with the very same sends leaves only the radio's rules to differ.

**A failure.** The first version switched a receiving radio straight to sending, and ns-3.37 crashed in
`LrWpanPhy::CheckInterference`. The program now switches the radio off first, which ends the reception, as our medium does.

**What it showed.** Throughput under collisions does not agree: ns-3 received 1.6 times as many frames under pure ALOHA
at load 0.5, and 6 times as many at load 2. The lone-frame trials explain it, since that radio decodes 84% of frames at
0 dB. The medium's rules are the problem as set, and harsher here, so they stay. In the one case where they are kinder,
a strong frame that starts during a weak one under `sinr`, they stay too, and the docs state it.
