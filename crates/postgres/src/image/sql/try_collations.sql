-- Fails for a collation that is in use, and whose locale is not installed. `initdb` lists many more.
DO $$
DECLARE
    used regcollation;
BEGIN
    FOR used IN SELECT DISTINCT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass LOOP
        EXECUTE format('SELECT text_lt(''a'', ''b'' COLLATE %s)', used);
    END LOOP;
END $$;
