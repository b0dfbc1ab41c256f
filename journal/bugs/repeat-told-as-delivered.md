# A unit that got only a repeat reads `delivered`

**Found by** the outside check, in 2 of about 60 runs on a loaded machine. A unit joined a zone between two tries of a command. Its receipt said `delivered`, and then vanished.

**Cause.** A console with a gap in its log withheld the index of its own entry, which might be a repeat, but told that entry's deliveries.

**Fix.** It withholds both. A console whose client has wrongly said `first_try` still tells both.

**Test.** `Retry.NoDeliveryIsToldOfAnEntryWhoseIndexIsNot`.
