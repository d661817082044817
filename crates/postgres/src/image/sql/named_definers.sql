-- The later superusers whose `SECURITY DEFINER` functions could tell that their owner has another name.
SELECT DISTINCT proowner FROM pg_proc p JOIN pg_authid r ON r.oid = proowner
WHERE prosecdef AND rolsuper AND proowner >= 16384
    AND rolname NOT IN ('app', 'admin', 'silt_role_admin', 'silt_definer')
    AND prolang IN (SELECT oid FROM pg_language WHERE lanpltrusted)
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (p.tableoid, p.oid, 'e'))
    AND (
        EXISTS (SELECT FROM pg_namespace WHERE nspname IN (rolname, 'app'))
            AND NOT EXISTS (SELECT FROM unnest(proconfig) it WHERE it ^@ 'search_path=' AND it !~ '\$user')
        -- No catalog says what a function calls, or which triggers and defaults it sets off.
        -- But one that only reads tables and changes the schema, for which it needs `app`'s rights, reaches none.
        OR (
            prosqlbody IS NOT NULL
            OR prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql'))
            OR prosrc ~* '\m(current_user|current_role|insert|update|delete|merge|copy|truncate)\M'
            OR prosrc ~* '\mexecute\M(?!\s*(format\s*\(\s*)?(''|\$\w*\$)\s*(create|alter|drop|grant|revoke|refresh)\M)'
            OR EXISTS (
                SELECT FROM (
                    SELECT proname FROM pg_proc WHERE oid >= 16384 AND oid <> p.oid
                    UNION ALL SELECT relname FROM pg_class WHERE oid >= 16384 AND relkind = 'v'
                    UNION ALL SELECT typname FROM pg_type WHERE oid >= 16384 AND typtype = 'd') AS code (name)
                WHERE strpos(lower(p.prosrc), lower(name::text COLLATE "C")) > 0)
        ) AND EXISTS (
            SELECT FROM pg_proc WHERE oid >= 16384 AND prosrc ~* '\m(current_user|current_role)\M'
            UNION ALL SELECT FROM (
                SELECT prosqlbody FROM pg_proc WHERE oid >= 16384
                UNION ALL SELECT adbin FROM pg_attrdef
                UNION ALL SELECT conbin FROM pg_constraint
                UNION ALL SELECT tgqual FROM pg_trigger
                UNION ALL SELECT ev_action FROM pg_rewrite WHERE oid >= 16384) AS stored (tree)
            -- `SVFOP_CURRENT_ROLE`, `SVFOP_CURRENT_USER` and `SVFOP_USER`.
            WHERE tree::text ~ 'SQLVALUEFUNCTION :op (9|10|11) '))
