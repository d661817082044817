CREATE TABLE names (id int, name text) WITH (autovacuum_enabled = off);
CREATE INDEX ON names USING spgist (name);

-- The root is still a leaf.
INSERT INTO names SELECT i, 'shared prefix ' || i FROM generate_series(1, 50) i;
DELETE FROM names WHERE id % 2 = 0;
VACUUM names;

-- Prefixes are split, and inner tuples gain nodes until they must move to another page.
INSERT INTO names SELECT i, 'shared prefix ' || noise(i, 100) FROM generate_series(1, 500) i;
INSERT INTO names SELECT i, noise(i % 60, 700) || noise(i, 300) FROM generate_series(1, 1200) i;
INSERT INTO names SELECT i, left(noise(i % 60, 700), scatter(i, 700)) || noise(-i, 20)
  FROM generate_series(1, 2500) i;
INSERT INTO names SELECT i, NULL FROM generate_series(1, 1000) i;

-- Vacuum empties chains, removes their heads and middles, and later expires redirects.
DELETE FROM names WHERE scatter(id, 3) = 0 OR name < 'M';
VACUUM names;
SELECT txid_current();
VACUUM (INDEX_CLEANUP on) names;
INSERT INTO names SELECT i, noise(i % 60, 700) || noise(i, 300) FROM generate_series(1, 400) i;

CREATE TABLE spots (id int, spot point) WITH (autovacuum_enabled = off);
CREATE INDEX ON spots USING spgist (spot) INCLUDE (id);
INSERT INTO spots SELECT i, point(scatter(i, 1000), scatter(-i, 1000)) FROM generate_series(1, 3000) i;
DELETE FROM spots WHERE spot[0] < 500;
VACUUM spots;
