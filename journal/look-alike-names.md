# Two spellings of one name

Names compare by Unicode's NFKC_Casefold, which knows no language. So `Batı` and `BATI` were two zones, `provision` said nothing, and a command reached one siren of two.
A no-break hyphen did the same, and so did a name that folding makes too long, which keeps its case.

| option | outcome, on paper |
| --- | --- |
| fold more in `plain_name` | Logs hold a hash of the folded zone, and bundles its text. Two stored zones would become one, and old commands would name other units. |
| fold by a language that the mesh states | The same for running meshes, and a roster can mix languages. |
| fold every accent | It joins Swedish zones A, Å and Ä. |
| keep the folding, and refuse a roster that brings in a second spelling | Chosen. It costs no byte, and changes no stored name. |

`name_skeleton` joins the forms of i, Greek letters with and without accents, dashes and apostrophes, at any length. The check covers the register's units too. A pair that a mesh has already stays two zones.
A command that spells a zone the other way is refused, since the roster has no such zone.

Subjects have no roster to check, and still compare by the plain folding. Joining `kır` and `kir` there would let one word override another.
