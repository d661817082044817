-- The relations whose contents the source cannot read itself.
SELECT format('the contents of %s', oid::regclass) AS what,
    'it is unlogged, and the source is a standby' AS why, true AS essential
FROM pg_class WHERE relkind IN ('r', 'S') AND relpersistence = 'u' AND pg_is_in_recovery()
