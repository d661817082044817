-- Touches everything that ingest tracks. The cluster begins just before its transaction ids,
-- multixacts and members wrap around. Each `:mark` prints a position to check.
\set mark 'SELECT pg_current_wal_insert_lsn();'

CREATE EXTENSION amcheck;
CREATE EXTENSION pg_visibility;
CREATE TABLE accounts (id serial PRIMARY KEY, balance int, note text);
INSERT INTO accounts (balance, note) SELECT n, repeat('x', n % 200) FROM generate_series(1, 5000) n;
-- The minor releases of 15 to 18 that mended Postgres's own recovery of these.
SELECT :SERVER_VERSION_NUM % 100 >= ('[15:18]={19,15,11,6}'::int[])[:SERVER_VERSION_NUM / 10000]
    AS recovers_unlogged_sequences \gset
\if :recovers_unlogged_sequences
CREATE UNLOGGED TABLE fleeting (id serial PRIMARY KEY);
\else
CREATE SEQUENCE fleeting_ids;
CREATE UNLOGGED TABLE fleeting (id int PRIMARY KEY DEFAULT nextval('fleeting_ids'));
\endif
INSERT INTO fleeting SELECT FROM generate_series(1, 100);

-- Prepared transactions, one of which outlives the workload.
BEGIN;
SELECT FROM accounts WHERE id <= 600 FOR KEY SHARE \g /dev/null
PREPARE TRANSACTION 'locker';
BEGIN;
INSERT INTO accounts (balance) VALUES (-1);
SAVEPOINT kept;
INSERT INTO accounts (balance) VALUES (-2);
PREPARE TRANSACTION 'to commit';
BEGIN;
CREATE TABLE never AS SELECT 1;
PREPARE TRANSACTION 'to abort';
ROLLBACK PREPARED 'to abort';
:mark

-- Subtransactions and multixacts, across the wraparounds and across pages.
BEGIN;
DO $$ BEGIN
    FOR n IN 1..2500 LOOP
        BEGIN
            UPDATE accounts SET balance = balance + 1 WHERE id = n % 600 + 1;
            IF n % 7 = 0 THEN RAISE division_by_zero; END IF;
        EXCEPTION WHEN division_by_zero THEN END;
    END LOOP;
END $$;
:mark
COMMIT;
CHECKPOINT;
COMMIT PREPARED 'to commit';
COMMIT PREPARED 'locker';
:mark

-- Truncation, with the visibility map ending inside a byte, and growth afterwards.
VACUUM accounts;
CREATE TABLE shrinking AS SELECT n, repeat('y', 500) FROM generate_series(1, 3000) n;
VACUUM (FREEZE) shrinking;
DELETE FROM shrinking WHERE n > 1000 OR n % 3 = 0;
VACUUM shrinking;
:mark
INSERT INTO shrinking SELECT n, repeat('z', 500) FROM generate_series(1, 1000) n;
BEGIN;
CREATE TABLE emptied AS SELECT generate_series(1, 1000);
TRUNCATE emptied;
SAVEPOINT dropped;
CREATE TABLE undone AS SELECT 1;
ROLLBACK TO dropped;
COMMIT;

-- Relation maps, tablespaces and databases.
VACUUM FULL pg_class, pg_database;
CREATE TABLESPACE elsewhere LOCATION '';
ALTER TABLE shrinking SET TABLESPACE elsewhere;
\connect postgres
CREATE DATABASE copied TEMPLATE app STRATEGY FILE_COPY;
:mark
CREATE DATABASE logged STRATEGY WAL_LOG;
ALTER DATABASE logged SET TABLESPACE elsewhere;
:mark
DROP DATABASE logged;
DROP DATABASE copied;
\connect app
DROP TABLE shrinking;
DROP TABLESPACE elsewhere;
SELECT pg_switch_wal() \g /dev/null

-- Freezing every database truncates all four kinds of status.
VACUUM (FREEZE);
\connect postgres
VACUUM (FREEZE);
\connect template1
VACUUM (FREEZE);
\connect template0
VACUUM (FREEZE);
\connect app
:mark
BEGIN;
UPDATE accounts SET note = 'in doubt' WHERE id = 1;
PREPARE TRANSACTION 'open';
