CREATE TABLE accounts (id serial PRIMARY KEY, before text, counter int, after text)
  WITH (fillfactor = 70, autovacuum_enabled = off);
INSERT INTO accounts (before, counter, after)
  SELECT noise(i, 40), 0, nullif(noise(-i, i % 50), '') FROM generate_series(1, 2000) i;
VACUUM (FREEZE) accounts;

-- Updates that keep a prefix, a suffix or both, that change the nulls, and that leave the page.
UPDATE accounts SET counter = 1 WHERE id % 7 = 0;
UPDATE accounts SET before = 'x' WHERE id % 11 = 0;
UPDATE accounts SET after = NULL WHERE id % 13 = 0;
UPDATE accounts SET after = noise(id, 900) WHERE id % 17 = 0;
UPDATE accounts SET id = -id WHERE id % 19 = 0;
UPDATE accounts SET after = noise(id, 9000) WHERE id % 401 = 0;
SELECT 'UPDATE accounts SET counter = counter + 1 WHERE id = 1' FROM generate_series(1, 300) \gexec
INSERT INTO accounts (id) VALUES (1), (5000) ON CONFLICT (id) DO UPDATE SET counter = -1;
VACUUM (FREEZE) accounts;

-- Each strength of lock on frozen pages, alone and shared with a prepared transaction.
SELECT FROM accounts WHERE id = 100 FOR KEY SHARE;
SELECT FROM accounts WHERE id = 300 FOR SHARE;
SELECT FROM accounts WHERE id = 500 FOR NO KEY UPDATE;
SELECT FROM accounts WHERE id = 700 FOR UPDATE;
BEGIN;
SELECT FROM accounts WHERE id BETWEEN 900 AND 905 FOR KEY SHARE;
UPDATE accounts SET counter = 2 WHERE id BETWEEN 1100 AND 1105;
PREPARE TRANSACTION 'other';
SELECT FROM accounts WHERE id = 901 FOR SHARE;
UPDATE accounts SET counter = 3 WHERE id = 902;
SELECT FROM accounts WHERE id BETWEEN 1100 AND 1105 FOR KEY SHARE;
COMMIT PREPARED 'other';

-- A lock after an aborted update, and rows that one transaction makes, changes and deletes.
BEGIN;
UPDATE accounts SET counter = 4 WHERE id = 1300;
ROLLBACK;
SELECT FROM accounts WHERE id = 1300 FOR SHARE;
BEGIN;
INSERT INTO accounts (id) VALUES (6000), (6001);
SAVEPOINT again;
UPDATE accounts SET counter = 5 WHERE id >= 6000;
DELETE FROM accounts WHERE id = 6001;
COMMIT;

-- An index that inserts the rival row at the last moment makes a speculative insert withdraw.
CREATE TABLE contested (id int, is_rival bool);
CREATE FUNCTION insert_rival(id int) RETURNS int LANGUAGE sql
  AS 'INSERT INTO public.contested VALUES (id, true) RETURNING id';
CREATE FUNCTION provoke(id int, is_rival bool) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN CASE WHEN is_rival THEN id ELSE public.insert_rival(id) END; END';
CREATE INDEX ON contested (provoke(id, is_rival));
CREATE UNIQUE INDEX ON contested (id);
INSERT INTO contested VALUES (1, false) ON CONFLICT (id) DO NOTHING;

CREATE TABLE parted (id int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (100);
CREATE TABLE high PARTITION OF parted DEFAULT;
INSERT INTO parted SELECT generate_series(1, 50);
UPDATE parted SET id = id + 100 WHERE id % 2 = 0;

-- Bulk loads into new pages, into frozen ones, and into the holes that vacuum left.
BEGIN;
CREATE TABLE loaded (id int, odd text) WITH (autovacuum_enabled = off);
COPY loaded (id) FROM PROGRAM 'seq 3000' WITH (FREEZE);
COMMIT;
DELETE FROM loaded WHERE id % 3 = 0 OR id > 2000;
VACUUM loaded;
COPY loaded FROM PROGRAM 'seq 1500 | sed "s/.*/&\t&/"';
VACUUM loaded;

-- Vacuum cuts the table, and with it a part of the visibility map's page.
DELETE FROM accounts WHERE id > 600 OR id < 0 OR ctid >= '(21, 0)';
VACUUM accounts;

CREATE UNLOGGED TABLE fleeting (id serial PRIMARY KEY);
CREATE INDEX ON fleeting USING hash (id);
INSERT INTO fleeting SELECT generate_series(1, 100);
SELECT setval('accounts_id_seq', 10000), nextval('accounts_id_seq');
VACUUM FULL parted;

-- Nothing follows these, so that their traces last: a lock is frozen away, and a row leaves a page
-- that was all visible.
CREATE TABLE settled WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 1000) AS id;
SELECT FROM settled WHERE id = 500 FOR UPDATE;
VACUUM (FREEZE) settled;
UPDATE settled SET id = 0 WHERE id = 1;
