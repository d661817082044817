-- What makes the source's roles in a branch, which has three of its own already. `app` joins each,
-- so that it can give them their objects.
WITH roles AS (
    SELECT * FROM pg_roles
    WHERE rolname !~ '^pg_' AND rolname NOT IN ('app', 'admin', 'silt_role_admin')
)
SELECT 1 AS turn, format('role %I', rolname) AS what,
    format('CREATE ROLE %I %sINHERIT %sLOGIN %sCREATEDB %sCREATEROLE CONNECTION LIMIT %s %s; GRANT %1$I TO app',
        rolname,
        CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcanlogin THEN 'NO' END,
        CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
        rolconnlimit, 'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
FROM roles
UNION
-- A superuser's views and functions must still reach what the other roles own.
SELECT 2, format('the access of %I to what %I has', former.rolname, other.rolname),
    format('GRANT %I TO %I', other.rolname, former.rolname)
FROM roles former, (
    SELECT rolname FROM roles
    WHERE NOT rolsuper AND oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o')
    UNION SELECT 'pg_read_all_data'
) other
WHERE former.rolsuper
UNION
SELECT 3, format('the membership of %s in %s', member::regrole, roleid::regrole),
    format('GRANT %s TO %s', roleid::regrole, member::regrole) || CASE
        WHEN fields ? 'set_option' THEN format(' WITH ADMIN %s, INHERIT %s, SET %s',
            admin_option::text, fields->>'inherit_option', fields->>'set_option')
        WHEN admin_option THEN ' WITH ADMIN OPTION'
        ELSE '' END
FROM (
    -- From 16 on, each grantor has a row.
    SELECT roleid, member, bool_or(admin_option) AS admin_option, jsonb_strip_nulls(jsonb_build_object(
        'inherit_option', bool_or((to_jsonb(m)->>'inherit_option')::bool),
        'set_option', bool_or((to_jsonb(m)->>'set_option')::bool))) AS fields
    FROM pg_auth_members m GROUP BY roleid, member
) memberships
WHERE member IN (SELECT oid FROM roles)
    OR member::regrole::text = 'app' AND roleid::regrole::text ~ '^pg_'
UNION
SELECT 4, format('the right of %s to create schemas', grantee::regrole),
    format('GRANT CREATE ON DATABASE app TO %s', grantee::regrole)
FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba)))
WHERE datname = current_database() AND privilege_type = 'CREATE' AND grantee IN (SELECT oid FROM roles)
ORDER BY turn, what
