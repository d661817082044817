-- Run once by a superuser, in the control database. All later work is done as `app`.
GRANT pg_checkpoint TO app;
GRANT SET ON PARAMETER wal_compression TO app;
GRANT CREATE ON TABLESPACE inside, pg_default TO app;

CREATE EXTENSION pg_prewarm;
CREATE TABLE commits (id serial PRIMARY KEY);
-- Some 300 pages. Updating them pushes other pages out of shared buffers and of the scratch.
CREATE TABLE ballast (n int, filler char(400)) WITH (fillfactor = 10);
INSERT INTO ballast SELECT 0, '' FROM generate_series(1, 300);
-- Shows whether a fork has unlogged rows.
CREATE UNLOGGED TABLE sentinel ();
ALTER TABLE sentinel OWNER TO app;
ALTER TABLE commits OWNER TO app;
ALTER TABLE ballast OWNER TO app;
