# A trace row with a spreadsheet error was skipped silently

Found by parsing a trace that was saved in the ways that spreadsheets save it.

A failed formula is exported as `#N/A`, `#REF!` or the like. In the first column, that made the row a comment, so `bench` replayed a shorter trace without a message.

The parser now refuses such a row, and names its line. Other comments, commented-out rows included, are still ignored. `errors_name_the_line_and_the_value` has the cases.
