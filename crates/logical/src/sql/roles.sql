-- What makes the source's roles in a branch, which has three of its own already. `app` joins each,
-- so that it can give them their objects.
WITH roles AS (
    SELECT * FROM pg_roles
    WHERE rolname !~ '^pg_' AND rolname NOT IN ('app', 'admin', 'silt_role_admin')
),
memberships AS (
    -- From 16 on, each grantor has a row.
    SELECT roleid, member, bool_or(admin_option) AS admin_option, jsonb_strip_nulls(jsonb_build_object(
        'inherit_option', bool_or((to_jsonb(m)->>'inherit_option')::bool),
        'set_option', bool_or((to_jsonb(m)->>'set_option')::bool))) AS fields
    FROM pg_auth_members m GROUP BY roleid, member
),
grants AS (
    SELECT roleid, member, format('the membership of %s in %s', member::regrole, roleid::regrole) AS what,
        format('GRANT %s TO %s', roleid::regrole, member::regrole) || CASE
            WHEN fields ? 'set_option' THEN format(' WITH ADMIN %s, INHERIT %s, SET %s',
                is_admin::text, fields->>'inherit_option', fields->>'set_option')
            WHEN is_admin THEN ' WITH ADMIN OPTION'
            ELSE '' END AS sql
    -- `app` manages every role anyway, and cannot give itself that option.
    FROM memberships, LATERAL (SELECT admin_option AND member::regrole::text <> 'app') it(is_admin)
),
database AS (SELECT *, datdba IN (SELECT oid FROM roles) AS passes_on FROM pg_database WHERE datname = current_database()),
-- The source's own `app` ends with just the memberships that it had, if it has a part in this database,
-- is subject to row security, and does not take over what `admin` owns or passes on to it.
app AS (
    SELECT oid FROM pg_roles WHERE rolname = 'app' AND NOT (rolsuper OR rolbypassrls) AND (
        EXISTS (
            SELECT FROM pg_shdepend, database d WHERE d.oid IN (dbid, objid)
                AND refclassid = 'pg_authid'::regclass AND pg_has_role(pg_roles.oid, refobjid, 'member'))
        OR EXISTS (
            SELECT FROM pg_class c
            WHERE relrowsecurity AND has_any_column_privilege(pg_roles.oid, c.oid, 'select, insert, update'))
    ) AND NOT EXISTS (
        SELECT FROM (
            SELECT tableoid, oid, relowner FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm') AND relpersistence <> 't'
            UNION ALL SELECT tableoid, oid, proowner FROM pg_proc WHERE prosecdef) it(catalog, id, owner)
        WHERE owner = to_regrole('admin') AND id >= 16384
            AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e'))
    ) AND NOT EXISTS (
        SELECT FROM (
            SELECT refobjid FROM pg_shdepend, database d WHERE d.oid IN (dbid, objid)
            UNION SELECT member FROM pg_auth_members) it(holder)
        WHERE holder = to_regrole('admin') AND pg_has_role(pg_roles.oid, holder, 'member'))
)
SELECT 1 AS turn, 'before_rows' AS phase, format('role %I', rolname) AS what,
    format('CREATE ROLE %I %sINHERIT %sLOGIN %sCREATEDB %sCREATEROLE CONNECTION LIMIT %s %s; GRANT %1$I TO app',
        rolname,
        CASE WHEN NOT (rolinherit OR rolsuper) THEN 'NO' END, CASE WHEN NOT rolcanlogin THEN 'NO' END,
        CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
        rolconnlimit, 'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
FROM roles
UNION
-- Nobody can join `app` while that is a member of everybody.
SELECT 2, CASE WHEN roleid IN (TABLE app) THEN 'members_of_app' ELSE 'before_rows' END, what, sql FROM grants
WHERE member IN (SELECT oid FROM roles)
    OR member::regrole::text = 'app' AND roleid::regrole::text ~ '^pg_'
UNION
-- A superuser's views and functions must still reach what the other roles own.
SELECT 3, 'before_rows', format('the access of %I to what %I has', former.rolname, other.rolname),
    format('DO %L', format(
        'BEGIN IF NOT pg_has_role(%1$L, %2$L, ''member'') THEN GRANT %1$I TO %2$I; END IF; END',
        other.rolname, former.rolname))
FROM roles former, (
    -- The first superuser has no rows there.
    SELECT rolname FROM roles WHERE oid = 10 OR oid IN (SELECT refobjid FROM pg_shdepend WHERE deptype = 'o')
    UNION SELECT 'pg_read_all_data'
) other
WHERE former.rolsuper
UNION
SELECT 4, 'before_rows', 'the owner of the database', format('ALTER DATABASE app OWNER TO %s', datdba::regrole)
FROM database WHERE passes_on
UNION
-- Neither `app` nor a superuser is ever locked out.
SELECT 5, 'schema_privileges', 'the privileges on the database', concat(
    'REVOKE ALL ON DATABASE app FROM PUBLIC;',
    (SELECT string_agg(format('SET LOCAL ROLE %s; GRANT %s ON DATABASE app TO %s %s;',
        CASE grantor WHEN datdba THEN owner ELSE grantor::regrole::text END, privilege,
        CASE grantee WHEN 0 THEN 'PUBLIC' WHEN datdba THEN owner ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '' ORDER BY place)
    FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))
        WITH ORDINALITY it(grantor, grantee, privilege, is_grantable, place)),
    format('SET LOCAL ROLE %s; GRANT CONNECT ON DATABASE app TO app;', owner),
    (SELECT string_agg(format('GRANT ALL ON DATABASE app TO %I;', rolname), '') FROM roles WHERE rolsuper))
FROM database, concat(CASE WHEN passes_on THEN datdba::regrole::text ELSE 'app' END) owner
UNION
SELECT 6, 'memberships_of_app', 'the limits of role app', concat(
    format('REVOKE %s FROM app;', string_agg(quote_ident(rolname), ', ')),
    (SELECT string_agg(sql || ';', '') FROM grants WHERE member IN (TABLE app) AND roleid IN (SELECT oid FROM roles)),
    -- From 16 on, each membership says whether it is inherited, and `app` cannot alter itself.
    (SELECT format('DO %L;', format(
        'BEGIN IF pg_catalog.current_setting(''server_version_num'')::int < 160000 THEN ALTER ROLE app NOINHERIT; ELSE %s END IF; END',
        (SELECT string_agg(format('IF pg_catalog.pg_has_role(%L, ''usage'') THEN EXECUTE %L; END IF;',
            pg_get_userbyid(roleid), sql || ' WITH INHERIT false'), '') FROM grants WHERE member = r.oid)))
    FROM pg_roles r
    WHERE oid IN (TABLE app) AND NOT rolinherit AND current_setting('server_version_num')::int < 160000))
FROM roles HAVING count(*) > 0 AND EXISTS (TABLE app)
ORDER BY turn, what
