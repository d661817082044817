-- Text of a given length that is the same in every run and does not compress.
CREATE FUNCTION noise(seed int, length int) RETURNS text IMMUTABLE LANGUAGE sql AS $$
  SELECT left(string_agg(encode(sha256((seed || '/' || i)::bytea), 'base64'), ''), length)
  FROM generate_series(0, length / 44) i
$$;

-- Spreads 1, 2, 3, ... over 0 .. range - 1.
CREATE FUNCTION scatter(seed int, range int) RETURNS int IMMUTABLE LANGUAGE sql AS $$
  SELECT (hashint4(seed) & 2147483647) % range
$$;

-- A plain index scan marks the entries of dead rows, which later inserts then remove.
ALTER DATABASE postgres SET enable_seqscan = off;
ALTER DATABASE postgres SET enable_bitmapscan = off;

-- Another session's snapshot would keep the dead rows that the workloads count on losing.
ALTER SYSTEM SET autovacuum = off;
SELECT pg_reload_conf();
SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE backend_type = 'autovacuum worker';
