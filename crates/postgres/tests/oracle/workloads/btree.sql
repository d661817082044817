-- Wide keys make a deep tree from few rows.
CREATE TABLE deep (id int, key text COLLATE "C") WITH (autovacuum_enabled = off);
CREATE INDEX ON deep (key);
INSERT INTO deep SELECT i, noise(i, 1000) FROM generate_series(1, 1500) i;

-- Whole subtrees go, and then all but one leaf, which becomes the fast root.
DELETE FROM deep WHERE key BETWEEN 'A' AND 'Z';
VACUUM deep;
DELETE FROM deep;
VACUUM deep;
SELECT txid_current();
SELECT txid_current();
VACUUM (INDEX_CLEANUP on) deep;
INSERT INTO deep SELECT i, noise(i, 1000) FROM generate_series(1, 500) i;

-- Posting lists are made, thinned by vacuum, and split by rows that reuse the gaps.
CREATE TABLE duplicates (id int, key int, other int) WITH (autovacuum_enabled = off);
CREATE INDEX ON duplicates (key);
INSERT INTO duplicates SELECT i, scatter(i, 40) FROM generate_series(1, 8000) i;
DELETE FROM duplicates WHERE id % 2 = 0 OR (key = 7 AND id > 150);
VACUUM duplicates;
INSERT INTO duplicates SELECT i, scatter(i, 12) FROM generate_series(8001, 16000) i;

-- Inserts clear out dead rows and old versions before they split a page.
DELETE FROM duplicates WHERE id % 3 = 0;
SELECT count(other) FROM duplicates WHERE key >= 0;
INSERT INTO duplicates SELECT i, scatter(i, 40) FROM generate_series(16001, 20000) i;
CREATE INDEX ON duplicates (other);
UPDATE duplicates SET other = 1 WHERE key < 3;
UPDATE duplicates SET other = 2 WHERE key < 3;

-- Posting lists shrink to a single row.
CREATE TABLE twins AS SELECT i AS id, i / 2 AS key FROM generate_series(1, 500) i;
CREATE INDEX ON twins (key);
DELETE FROM twins WHERE id % 2 = 0;
VACUUM twins;
