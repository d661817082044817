CREATE EXTENSION bloom;

CREATE TABLE filtered (id int, key int) WITH (autovacuum_enabled = off);
INSERT INTO filtered SELECT i, i % 10 FROM generate_series(1, 500) i;
CREATE INDEX ON filtered USING bloom (id, key);
INSERT INTO filtered SELECT i, i % 10 FROM generate_series(501, 2500) i;
DELETE FROM filtered WHERE key < 3 OR id < 800;
VACUUM filtered;
INSERT INTO filtered SELECT i, i % 10 FROM generate_series(1, 500) i;
