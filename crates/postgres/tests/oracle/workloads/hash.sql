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
