CREATE EXTENSION btree_gist;

-- Wide keys of uneven size make a deep tree, and splits into more than two pages.
CREATE TABLE ranges (id int, key text COLLATE "C") WITH (autovacuum_enabled = off);
CREATE INDEX ON ranges USING gist (key);
INSERT INTO ranges SELECT i, noise(i, 20 + scatter(i, 600)) FROM generate_series(1, 1500) i;

CREATE TABLE places (id int, place point) WITH (autovacuum_enabled = off);
CREATE INDEX ON places USING gist (place);
INSERT INTO places SELECT i, point(scatter(i, 1000), scatter(-i, 1000)) FROM generate_series(1, 3000) i;

-- Inserts clear out dead rows before they split a page.
DELETE FROM places WHERE id % 3 = 0;
SELECT count(id) FROM places WHERE place <@ box '(0, 0), (1000, 1000)';
INSERT INTO places SELECT i, point(scatter(i, 1000), scatter(-i, 1000)) FROM generate_series(3001, 5000) i;

-- Vacuum deletes empty leaves, which later splits take again.
DELETE FROM places WHERE place[0] < 700;
VACUUM places;
SELECT txid_current();
VACUUM (INDEX_CLEANUP on) places;
INSERT INTO places SELECT i, point(scatter(i, 1000), scatter(-i, 1000)) FROM generate_series(1, 1500) i;
