# A lost stray brings back the entry that it replaced

**Open.** Found by the maintainers. A long log writes around damage into the table `strays`. If a second fault takes that page, a read falls through to the older row. The test is `LongRun.OpenBugALostStray…`.

**Not built.** A read could give nothing where `strays` is damaged. But one page of that sparse table may span every index, so a single fault would then hide the whole log, and a rebuild would drop what may be its last copy. A list of the strays' indexes among the records would tell, and needs a record that only the store reads.
