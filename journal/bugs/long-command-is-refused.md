# A command within 1,024 bytes was refused if it had a zone and a subject

**Found by** the tester who followed up earlier leads: 1,021 bytes in all got 400.

**Cause.** The room for names was guessed, with 9 bytes to spare.

**Fix.** The body is measured. What is left decides how many units it can leave out.

**Cost.** A zone's command near the limit is cancelled whole after fewer than 8 exceptions.

**Test.** `Zone.TheNameAndTheSubjectCountAsTheirBytesAlone`.
