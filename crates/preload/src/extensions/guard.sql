DO $silt$
DECLARE
    path pg_catalog.text := pg_catalog.current_setting('search_path');
    schemas pg_catalog.name[];
    called pg_catalog.name[] := '{@CALLED@}';
    writers pg_catalog.xid[];
    planted pg_catalog.text;
BEGIN
    PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);

    -- Autovacuum, or an operator's ANALYZE, runs a tenant's index expressions in a superuser's session.
    -- SQL cannot ask whether it is in such a security-restricted operation, but UNLISTEN fails there.
    BEGIN
        UNLISTEN silt_extension_guard;
    EXCEPTION WHEN insufficient_privilege THEN
        RAISE insufficient_privilege USING
            MESSAGE = 'cannot run this extension''s script within a security-restricted operation';
    END;

    IF NOT (SELECT rolsuper FROM pg_authid WHERE rolname = session_user) THEN
        IF @IS_UPDATE@ THEN
            RAISE insufficient_privilege USING MESSAGE = 'only a superuser can update this extension';
        END IF;
        IF current_setting('transaction_isolation') <> 'read committed' THEN
            RAISE 'this extension can be created only at the isolation level READ COMMITTED';
        END IF;

        -- No new object may appear once they have been checked. Those who wrote one have already
        -- given up their lock on its catalog, so their transactions are waited for. That includes
        -- autovacuum's, since an index expression can create a function.
        LOCK pg_namespace, pg_operator, pg_proc, pg_type IN SHARE ROW EXCLUSIVE MODE;
        PERFORM pg_stat_clear_snapshot();
        writers := ARRAY(
            SELECT backend_xid FROM pg_stat_activity
            WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_xid IS NOT NULL);
        writers := writers
            || ARRAY(SELECT transaction FROM pg_prepared_xacts WHERE database = current_database());
        FOR waited IN 0..500 LOOP
            EXIT WHEN NOT EXISTS (SELECT FROM pg_locks WHERE transactionid = ANY (writers));
            IF waited = 500 THEN
                RAISE lock_not_available USING
                    MESSAGE = 'this extension cannot be created while an earlier write is in progress',
                    HINT = 'Try again when the other transactions in this database have ended.';
            END IF;
            PERFORM pg_sleep(0.01);
        END LOOP;

        -- Until now a schema could be renamed out of the search path, and back. Taking a new lock
        -- brings this session's catalog caches up to date.
        LOCK pg_namespace IN SHARE MODE;
        PERFORM set_config('search_path', path, true);
        schemas := pg_catalog.current_schemas(false);
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);

        SELECT pg_describe_object(catalog, id, 0) INTO planted
        FROM (
            SELECT tableoid, oid, pronamespace, proowner FROM pg_proc WHERE proname = ANY (called)
            UNION ALL SELECT tableoid, oid, oprnamespace, oprowner FROM pg_operator
            UNION ALL SELECT tableoid, oid, typnamespace, typowner FROM pg_type
                WHERE typtype = 'd' AND typname = ANY (called)
            -- A type, a table or a view that hides one of a required extension.
            UNION ALL SELECT own.tableoid, own.oid, own.typnamespace, own.typowner
                FROM pg_type AS own JOIN pg_type AS hidden USING (typname)
                WHERE own.oid <> hidden.oid AND hidden.typnamespace IN (
                    SELECT oid FROM pg_namespace WHERE nspname = ANY (schemas))
        ) AS object (catalog, id, schema, owner)
        WHERE schema IN (SELECT oid FROM pg_namespace WHERE nspname = ANY (schemas))
            AND owner NOT IN (SELECT oid FROM pg_authid WHERE rolsuper);
        IF FOUND THEN
            RAISE insufficient_privilege USING
                MESSAGE = format('the extension''s script could run %s as a superuser', planted),
                HINT = 'Create the extension first, or in a schema of its own.';
        END IF;
    END IF;
    PERFORM set_config('search_path', path, true);
END $silt$;
