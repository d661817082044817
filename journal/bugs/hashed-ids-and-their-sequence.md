# A masked copy's sequence gave used ids, or none

**Found by** a model's outside test of copies.

**Showed.** Inserts met duplicate keys if the sequence fell, or was a domain's default. A hashed `smallserial` was at its end.

**Cause.** Only rising sequences of the column itself were moved. Hashes spread over all integers of a bit length, which may reach the sequence's end.

**Fix.** Both directions and domains are followed. A rule is refused, with its line, if the sequence has reached the last bit length before its end. Ids there that it never gave do not move it.

**Other ways.** A narrower permutation would change every hash under a kept key, and differ between the ends of a foreign key. Going on among the negative numbers changes the schema.

**Cost.** Such ids must be kept.

**Tests.** `a_sequence_gives_no_hashed_id_or_its_rule_is_refused`.
