-- What `roles.rs` needs to give the roles their final attributes and memberships.
WITH app AS (SELECT * FROM pg_roles WHERE rolname = 'app'),
memberships (roleid, member, admin, inherit, set) AS (
    -- Before 16, a membership has neither option.
    SELECT roleid, member, admin_option, coalesce((to_jsonb(m)->>'inherit_option')::bool, r.rolinherit),
        coalesce((to_jsonb(m)->>'set_option')::bool, true)
    FROM pg_auth_members m JOIN pg_roles r ON r.oid = member, app WHERE app.oid IN (roleid, member)
    -- From 16 on, this is how `app` manages a role.
    UNION ALL SELECT r.oid, app.oid, true, false, false FROM pg_roles r, app
    WHERE NOT (app.rolsuper OR r.rolsuper) AND r.rolname !~ '^pg_' AND NOT pg_has_role(r.oid, app.oid, 'member')
        AND CASE WHEN current_setting('server_version_num')::int < 160000 THEN app.rolcreaterole
            ELSE pg_has_role(app.oid, r.oid, 'member with admin option') END
)
SELECT pg_get_userbyid(10) AS first_superuser,
    ARRAY(SELECT rolname FROM pg_roles) AS names,
    ARRAY(SELECT rolname FROM pg_roles WHERE rolsuper AND rolname !~ '^pg_' ORDER BY oid = 10, oid) AS superusers,
    ARRAY(SELECT rolname FROM pg_roles WHERE rolbypassrls) AS exempt,
    NOT EXISTS (:app_is_used) AS is_app_free,
    coalesce((SELECT rolinherit FROM app), true) AS app_inherits,
    ARRAY(
        SELECT json_build_object('role', pg_get_userbyid(roleid), 'member', pg_get_userbyid(member),
            'admin', bool_or(admin), 'inherit', bool_or(inherit), 'set', bool_or(set))
        FROM memberships GROUP BY roleid, member) AS memberships_of_app
