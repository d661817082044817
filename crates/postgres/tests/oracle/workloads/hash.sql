CREATE TABLE hashed (id int, key int) WITH (autovacuum_enabled = off);
CREATE INDEX ON hashed USING hash (key) WITH (fillfactor = 90);

-- Two common keys grow long chains of overflow pages, while the rest makes buckets split.
INSERT INTO hashed SELECT i, CASE WHEN i % 2 = 0 THEN i % 4 ELSE i END FROM generate_series(1, 8000) i;

-- Inserts clear out dead rows before they add a page.
DELETE FROM hashed WHERE key = 0 AND id % 16 = 0;
SELECT count(id) FROM hashed WHERE key = 0;
INSERT INTO hashed SELECT i, 0 FROM generate_series(8001, 8700) i;

-- Vacuum packs the chains and frees pages, which new rows then take again.
DELETE FROM hashed WHERE key IN (0, 2) AND scatter(id, 5) < 2;
VACUUM hashed;
DELETE FROM hashed WHERE key = 2;
VACUUM hashed;
INSERT INTO hashed SELECT i, 1 FROM generate_series(9001, 11000) i;

-- The first buckets follow from an estimate of the rows, here one in each kind of phase.
CREATE TABLE overrated (id int) WITH (autovacuum_enabled = off);
INSERT INTO overrated VALUES (1);
SELECT format('UPDATE pg_class SET relpages = 10, reltuples = %s WHERE relname = ''overrated''', rows),
       'CREATE INDEX ON overrated USING hash (id) WITH (fillfactor = 10)'
  FROM unnest(ARRAY[1000, 204800, 205200, 260000, 410000]) rows \gexec

-- A second bitmap page would take 13 million rows. So shrink the bitmaps to 32 bits in the
-- metapage's file, and have the move to another tablespace read that file and log it.
CREATE TABLE crowded (key int) WITH (autovacuum_enabled = off);
CREATE INDEX crowded_index ON crowded USING hash (key);
CHECKPOINT;
SELECT format('COPY (SELECT WHERE false) TO PROGRAM %L',
  'printf "\004\000\005\000" | dd conv=notrunc bs=1 seek=44 of=' || pg_relation_filepath('crowded_index')) \gexec
SET allow_in_place_tablespaces = on;
CREATE TABLESPACE elsewhere LOCATION '';
ALTER INDEX crowded_index SET TABLESPACE elsewhere;
INSERT INTO crowded SELECT i % 3 FROM generate_series(1, 15000) i;

-- Another move logs the marks of dead rows, so that vacuum has them to clear in replay too.
DELETE FROM crowded WHERE key = 1 OR (key = 2 AND (ctid::text::point)[1] > 100);
SELECT count(*) FROM crowded WHERE key = 2;
ALTER INDEX crowded_index SET TABLESPACE pg_default;
VACUUM crowded;
