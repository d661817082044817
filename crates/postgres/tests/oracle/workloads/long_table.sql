-- A table whose visibility map has two pages. Its file is stretched with a hole, which Postgres
-- takes for unused pages, and new rows go to the last of them.
CREATE TABLE long (id int, filler char(1000) DEFAULT '') WITH (autovacuum_enabled = off);
INSERT INTO long SELECT generate_series(1, 20);
SELECT format('COPY (SELECT WHERE false) TO PROGRAM %L',
  'truncate --size ' || 32668 * 8192 || ' ' || pg_relation_filepath('long')) \gexec
\connect
INSERT INTO long SELECT generate_series(21, 100);
VACUUM (FREEZE) long;

-- Rows move between the parts that the two pages describe, and the second part shrinks.
UPDATE long SET id = -id WHERE id % 20 = 0;
DELETE FROM long WHERE id > 70;
VACUUM long;
SELECT FROM long WHERE id = 65 FOR UPDATE;
