-- In an import, the default privileges of the bootstrap superuser go with its name, to its heir.
DO $$
DECLARE
    defaults record;
    item record;
BEGIN
    FOR defaults IN
        SELECT format('ALTER DEFAULT PRIVILEGES FOR ROLE %s%s', role::regrole,
                ' IN SCHEMA ' || nullif(defaclnamespace, 0)::regnamespace) AS command,
            kind, former, role, old, new
        FROM pg_default_acl JOIN (SELECT 10::oid, id FROM heir) AS heirs (former, id) ON former = defaclrole
        JOIN (VALUES ('r', 'r', 'TABLES'), ('S', 's', 'SEQUENCES'), ('f', 'f', 'FUNCTIONS'), ('T', 'T', 'TYPES'),
            ('n', 'n', 'SCHEMAS'), ('L', 'L', 'LARGE OBJECTS')) AS kinds (stored, letter, kind)
            ON stored = defaclobjtype::text,
        -- Those of a schema add to the others, and so begin empty.
        LATERAL (SELECT CASE WHEN defaclnamespace = 0 THEN acldefault(letter::"char", former) END) AS built (plain),
        LATERAL (VALUES (id, plain, defaclacl), (former, defaclacl, plain)) AS changes (role, old, new)
    LOOP
        FOR item IN
            SELECT 1 AS turn, '%s REVOKE %s ON %s FROM %s' AS form, * FROM aclexplode(CASE WHEN cardinality(defaults.old) > 0 THEN defaults.old END)
            UNION ALL SELECT 2, '%s GRANT %s ON %s TO %s' || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END, *
            FROM aclexplode(CASE WHEN cardinality(defaults.new) > 0 THEN defaults.new END) ORDER BY turn
        LOOP
            EXECUTE format(item.form, defaults.command, item.privilege_type, defaults.kind, CASE item.grantee
                WHEN 0 THEN 'PUBLIC' WHEN defaults.former THEN defaults.role::regrole::text ELSE item.grantee::regrole::text END);
        END LOOP;
    END LOOP;
END $$;
