# Masked values arrived in the schema

**Found by** a model's outside test of the known issues.

**Showed.** A fork read three hashed addresses in a comment, a default and a function.

**Cause.** Only rows passed the rules.

**Fix.** Before the cluster gets any statement, the source is sent the schema's text, and says where the values of masked columns occur in it. It returns only positions, so what is hidden is still never read.
A value that stands out is replaced by its hash: a mail address, a long number, or a full name or a code that one row has. In a comment, so is any value that one row has.
For a hashed column that is the rows' own hash, so a view that picks a customer still finds that row. For a hidden one, the key is forgotten.

**The fix's own bugs** were found by a model's review of it. A row with the phone `0123456789` or the name `30 Days` broke a `translate` and an interval. So did a rule's own `value`,
and a value that a kept array or JSON held too. Those now stay, as `what_only_looks_like_a_masked_value_or_arrives_anyway_stays_in_the_schema` shows. Other coincidences are possible, so a change outside a comment stops the copy unless `--partial` is given.

**Other ways.** To refuse every match would refuse most drafts, which hash a `status` whose default is `'new'`. To replace every match would break `date_trunc('month', ...)`
for whoever has a monthly plan. To search while the rows are copied is too late, since the schema has arrived by then.

**Left open.** For that reason a plain word stays in code, even a surname, and is named. So are names of objects, enums' labels, dates and addresses of hosts in text, and bounds of ranges.
Nothing looks for short numbers, for values of other types, for a part of a value such as a field of JSON, or into a table without rules. Telling those from coincidence takes rules for the schema, which would be a new feature.

**Cost.** The source reads the masked columns once more, and the kept ones too if anything was found.

**Test.** `a_value_that_the_schema_quotes_is_masked_there_too`.
