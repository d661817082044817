# A draft kept personal columns that were part of a key

`silt masking draft` wrote `keep` for `ssn numeric unique`, for `birth_date` in `unique (name, birth_date)`, and for a `jsonb` column that a unique
index only included. It preferred a file that would import, and those columns can be neither hashed nor hidden. A foreign key
also turned a `hide` into a `keep`.

It now writes `hide`, so the import refuses that line and a person decides. Ends of a foreign key that disagree are hashed, or else hidden.
Included columns no longer count as unique. The cost is that some drafts need an edit before they import.

The hash also mixed capitals and small letters beyond ASCII, so a unique index on `lower()` of Cyrillic words could not be built. Each block
below U+2000 is now three alphabets: small letters, their capitals, and the rest. A letter whose other case is in another block, such as `ÿ`, is among the rest.
