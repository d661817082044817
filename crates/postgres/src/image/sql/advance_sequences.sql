-- A standby's sequences came from WAL, and its primary may have handed out `log_cnt` more values.
SET search_path = pg_catalog;

DO $$
DECLARE
    it record;
BEGIN
    FOR it IN
        SELECT pg_sequence.* FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE relkind = 'S' AND relpersistence = 'p'
    LOOP
        EXECUTE format('SELECT setval($1, least(greatest(last_value + log_cnt::numeric * $2, $3), $4)::int8)
            FROM %s WHERE log_cnt > 0', it.seqrelid::regclass)
        USING it.seqrelid::regclass, it.seqincrement, it.seqmin, it.seqmax;
        -- One transaction could not lock them all.
        COMMIT;
    END LOOP;
END $$;
