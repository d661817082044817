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
        OR EXISTS (
            SELECT FROM pg_proc WHERE oid >= 16384 AND prosrc ~* '\m(current_user|current_role)\M'
            UNION ALL SELECT FROM (
                SELECT prosqlbody FROM pg_proc WHERE oid >= 16384
                UNION ALL SELECT adbin FROM pg_attrdef
                UNION ALL SELECT conbin FROM pg_constraint
                UNION ALL SELECT tgqual FROM pg_trigger
                UNION ALL SELECT ev_action FROM pg_rewrite WHERE oid >= 16384) AS stored (tree)
            -- `SVFOP_CURRENT_ROLE`, `SVFOP_CURRENT_USER` and `SVFOP_USER`.
            WHERE tree::text ~ 'SQLVALUEFUNCTION :op (9|10|11) '))
