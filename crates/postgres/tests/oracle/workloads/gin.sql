-- Wide keys split the tree of keys on every level.
CREATE TABLE documents (id int, words text[]) WITH (autovacuum_enabled = off);
CREATE INDEX ON documents USING gin (words) WITH (fastupdate = off);
INSERT INTO documents SELECT i, ARRAY[noise(i % 400, 800)] FROM generate_series(1, 600) i;
DELETE FROM documents WHERE id % 3 = 0;
VACUUM documents;

-- A common key gets a posting tree. Vacuum thins it and deletes pages, and new rows fill the gaps.
CREATE TABLE tagged (id int, tags int[]) WITH (autovacuum_enabled = off, fillfactor = 10);
CREATE INDEX ON tagged USING gin (tags) WITH (gin_pending_list_limit = 64);
COPY tagged FROM PROGRAM 'seq 26000 | sed "s/.*/&\t{1}/"';
SELECT gin_clean_pending_list('tagged_tags_idx');
DELETE FROM tagged WHERE id BETWEEN 4000 AND 21000 OR id % 50 = 0;
VACUUM tagged;
ALTER INDEX tagged_tags_idx SET (fastupdate = off);
INSERT INTO tagged SELECT i, '{1}' FROM generate_series(1, 1500) i;

-- One row can fill several pages of the pending list.
ALTER INDEX tagged_tags_idx SET (fastupdate = on);
INSERT INTO tagged SELECT i, ARRAY(SELECT generate_series(i, 1000)) FROM generate_series(1, 3) i;

-- Segments in the middle of a leaf are emptied, refilled and split, with others after them.
CREATE TABLE labelled WITH (autovacuum_enabled = off) AS
  SELECT i AS id, ARRAY[1] AS labels FROM generate_series(1, 5000) i;
CREATE INDEX ON labelled USING gin (labels) WITH (fastupdate = off);
DELETE FROM labelled WHERE id BETWEEN 1000 AND 2500;
VACUUM labelled;
INSERT INTO labelled SELECT i, '{1}' FROM generate_series(1, 1000) i;
