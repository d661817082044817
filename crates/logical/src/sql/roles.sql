-- What makes the source's roles in a branch, which has two of them already. `app` joins each, so that
-- it can give them their objects. `roles.rs` gives `app` its own memberships and members afterwards.
WITH roles AS (SELECT * FROM pg_roles WHERE rolname !~ '^pg_' AND rolname NOT IN ('app', 'silt_role_admin')),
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
database AS (SELECT *, datdba IN (SELECT oid FROM roles) AS passes_on FROM pg_database WHERE datname = current_database())
SELECT 1 AS turn, 'before_rows' AS phase, format('role %I', rolname) AS what,
    format('CREATE ROLE %I %sINHERIT %sLOGIN %sCREATEDB %sCREATEROLE CONNECTION LIMIT %s %s; GRANT %1$I TO app',
        rolname,
        CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcanlogin THEN 'NO' END,
        CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
        rolconnlimit, 'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
FROM roles
UNION
SELECT 2, 'before_rows', what, sql FROM grants
WHERE member IN (SELECT oid FROM roles) AND roleid::regrole::text <> 'app'
    OR member::regrole::text = 'app' AND roleid::regrole::text ~ '^pg_'
UNION
-- The load's checks and generated columns may call a superuser's functions.
SELECT 3, 'before_rows', format('the access of %I', rolname), format('GRANT pg_read_all_data TO %I', rolname)
FROM roles WHERE rolsuper
UNION
SELECT 4, 'before_rows', 'the owner of the database', format('ALTER DATABASE app OWNER TO %s', datdba::regrole)
FROM database WHERE passes_on
UNION
-- `app` is never locked out.
SELECT 5, 'schema_privileges', 'the privileges on the database', concat(
    'REVOKE ALL ON DATABASE app FROM PUBLIC;',
    (SELECT string_agg(format('SET LOCAL ROLE %s; GRANT %s ON DATABASE app TO %s %s;',
        CASE grantor WHEN datdba THEN owner ELSE grantor::regrole::text END, privilege,
        CASE grantee WHEN 0 THEN 'PUBLIC' WHEN datdba THEN owner ELSE grantee::regrole::text END,
        CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END), '' ORDER BY place)
    FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))
        WITH ORDINALITY it(grantor, grantee, privilege, is_grantable, place)),
    format('SET LOCAL ROLE %s; GRANT CONNECT ON DATABASE app TO app;', owner))
FROM database, concat(CASE WHEN passes_on THEN datdba::regrole::text ELSE 'app' END) owner
ORDER BY turn, what
