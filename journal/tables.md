# Reading tables

Rosters come from spreadsheets, and a run's `deliveries.csv` has millions of rows. One reader serves both, on libcsv, fed 64 KB
at a time. On 3,000,000 rows of six columns (129 MB) it takes 0.9 s of CPU to read and convert every cell, and 1.9 s to write
them, within 9 MB of memory.

- **The delimiter and the header are found together.** Counting commas in the first line fails on a title row, and on decimal
  commas. The caller names the columns that it needs, and the header is the first row, under any of the three delimiters, that has
  them all.
- **Quoting is strict.** In libcsv's lenient mode an unclosed quote swallows the rest of the file as one cell, and nodes would
  vanish from a roster without a word. The one exception is a mark after a digit in a cell without quotes, as in `41°12'15"N`: it cannot open a quotation.
- **Cells past the header are refused.** `7,1,5` under `id,x_m` is an unquoted decimal comma; ignoring the extra cell would read
  1.5 as 1.
- **Text is not decoded.** A file with NUL bytes, such as UTF-16, is refused with advice on how to save it.

Two site plans, in metres and in degrees, were rewritten in 136 ways that people and spreadsheets save files. None was misread.
Four were refused although they have one meaning: a typographic minus, and thousands grouped by commas, points or spaces. They
are now read. Looking at those showed a silent misreading that the samples had missed: `1.200` in a table whose other rows have
decimal commas. Mixed marks are now refused. `1.200` in a table with no decimal comma anywhere still reads as 1.2; nothing in the
file says otherwise.

## Places that are not what they seem

Degrees under `X` and `Y`, or a receiver's 0,0 on every row, put all nodes within a metre, and `plan` called that connected. Taking small numbers for degrees would
have mended one file, and guessed wrongly for kilometres, or with the columns swapped. So the plan refuses, and says what to call the columns. Columns that name no unit
are also refused past UTM's range, where Web Mercator stretches distances by a third at 41° and state planes count feet. A small grid in feet cannot be told from
one in metres. `provision` only ignores such places, since it worked without any.

## Drop plans as they come

A column called `type` says what a unit is for, so any word but "console" is a relay there, and `plan` and `provision` name the words that they took so. A column called `role` stays strict, where a typing
error would otherwise turn a console into a relay. GPX has no place for an id or a role, so reading it would still end in a spreadsheet; it is refused with the way to convert it.

Four more plans, in metres, decimal degrees, minutes and seconds, were rewritten in 236 ways. None was misread, and each refusal named its cause.
