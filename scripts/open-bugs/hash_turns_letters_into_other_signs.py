"""Except for letters that have a partner in case, a hash beyond ASCII keeps neither case, nor letters, nor
punctuation.

Steps: hash names in small letters in German, Turkish, Greek, Hebrew and Arabic, and a text with typographic quotes.
Expected: letters stay letters, small ones stay small, and punctuation stays.
Got: ß becomes × or ÷, a dotless ı becomes a capital, Arabic letters become digits, Hebrew ones accents or
unassigned code points, and quotes and dashes become spaces, controls or direction overrides.
Cause: crates/logical/src/masking/alphabet.rs:22-24 puts all that has no partner in case into one alphabet, and
lines 61 and 83-87 take any other run of 128 code points for one.
Control: names in French, Russian and ASCII.
"""

import unicodedata
from lib.copies import *

WORDS = ["émile", "жанна", "ada-king"] if CONTROL else ["straße", "yıldız", "νίκος", "שרה", "فاطمة", "“it’s” – so"]
source, c = Stock(17), Cluster()
owner, reader = source.shop()
with psycopg.connect(owner, autocommit=True) as session:
    session.execute("CREATE TABLE people (id serial, name text)")
    for word in WORDS:
        session.execute("INSERT INTO people (name) SELECT %s || ' ' || n FROM generate_series(100, 199) n", [word])
rules = source.dir + "/masking.toml"
open(rules, "w").write('[public.people]\nid = "keep"\nname = "hash"\n')
code, printed = silt(c, "tenant", "import", "shop", "--from", reader, "--masking", rules)
if code:
    unreached(printed)


def shape(text):
    """Letters by their case, digits, and all else as it is."""

    def kind(it):
        return unicodedata.category(it)

    return ["A" if kind(it) == "Lu" else "a" if kind(it)[0] == "L" else "0" if kind(it) == "Nd" else it for it in text]


query, changed = "SELECT name FROM people ORDER BY id", {}
for (original,), (hashed,) in zip(sql(owner, query), sql(c.url("shop/main"), query)):
    if shape(original) != shape(hashed):
        changed.setdefault(original[:-4], []).append(hashed[:-4])
for word, hashes in changed.items():
    say(f"{word}: {len(hashes)} of 100 have another shape, such as {hashes[0]!a}")
verdict(changed, "hashes do not keep the shape of " + ", ".join(changed))
