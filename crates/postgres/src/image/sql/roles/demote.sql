-- The rule for roles, which every import, copy and `silt tenant sanitize` ends with. It runs once
-- for the cluster, as a superuser, and then `grants.sql` runs in each database.
--
-- `silt.former_superusers` has OIDs. Each of those roles keeps its name, its objects and its members,
-- and gets the attributes that come closest to `SUPERUSER`. Members inherit no attribute, but they do
-- share memberships, which `pg_has_role(..., 'member')` counts even under `NOINHERIT`. So a former superuser
-- joins the other roles only if no ordinary role is its member. `app` joins them too if
-- `silt.is_app_free` is on: then no answer of the source depends on it.
DO $$
DECLARE
    has_options boolean := current_setting('server_version_num')::int >= 160000;
    app oid := to_regrole('app');
    is_app_free boolean := current_setting('silt.is_app_free');
    -- Memberships cannot form a circle, so the first in this list reach the most.
    formers oid[] := ARRAY(
        SELECT id FROM unnest(current_setting('silt.former_superusers')::oid[]) WITH ORDINALITY AS it (id, place)
        JOIN pg_authid ON oid = id WHERE id >= 12000 AND rolname <> session_user ORDER BY id <> app, place);
    joiners oid[] := CASE WHEN is_app_free THEN ARRAY[app] END;
    role regrole;
    others text;
    it record;
BEGIN
    UPDATE pg_authid
    SET rolsuper = false, rolreplication = false, rolbypassrls = true, rolcreatedb = true, rolcreaterole = true
    WHERE oid = ANY (formers);
    joiners := joiners || ARRAY(
        SELECT id FROM unnest(formers) WITH ORDINALITY AS former (id, place)
        WHERE NOT EXISTS (
            SELECT FROM pg_authid
            WHERE NOT rolsuper AND oid <> ALL (formers || joiners) AND pg_has_role(oid, id, 'member'))
        ORDER BY place);
    UPDATE pg_authid SET rolinherit = true WHERE oid = ANY (joiners) AND NOT rolinherit;
    FOREACH role IN ARRAY formers LOOP
        -- No grant covers a table that is made later.
        CONTINUE WHEN pg_has_role(role, 'pg_read_all_data', 'usage');
        EXECUTE format('GRANT pg_read_all_data TO %s %s', role, CASE WHEN has_options THEN 'WITH INHERIT true' END);
    END LOOP;
    FOREACH role IN ARRAY joiners LOOP
        -- Nobody joins `app`, which could then no longer be granted that role.
        others := (
            SELECT string_agg(oid::regrole::text, ', ') FROM pg_authid
            WHERE oid >= 12000 AND NOT rolsuper AND rolname !~ '^(pg_|silt_role_admin$)'
                AND NOT pg_has_role(oid, role, 'member') AND NOT pg_has_role(oid, app, 'member')
                AND (role = app OR NOT pg_has_role(role, oid, 'usage')));
        CONTINUE WHEN others IS NULL;
        EXECUTE format('GRANT %s TO %s %s', others, role, CASE WHEN has_options THEN 'WITH INHERIT true, SET true' END);
        CONTINUE WHEN role <> app OR NOT has_options;
        -- As in `roles.sql`. For `pg_has_role` this is a membership, so no other `app` gets it.
        FOR it IN
            SELECT roleid::regrole FROM pg_auth_members
            WHERE member = app AND roleid >= 12000 AND NOT pg_has_role(roleid, 'silt_role_admin', 'member') GROUP BY 1
        LOOP
            EXECUTE format('GRANT %s TO silt_role_admin WITH ADMIN true, INHERIT false, SET false', it.roleid);
        END LOOP;
        -- `REVOKE` takes only what the revoker has granted, and every superuser's grants count as the first's.
        FOR it IN
            SELECT * FROM pg_auth_members
            WHERE grantor = 10 AND member >= 12000 AND member NOT IN (app, 'silt_role_admin'::regrole) AND roleid IN (
                SELECT roleid FROM pg_auth_members WHERE member = 'silt_role_admin'::regrole AND admin_option)
        LOOP
            EXECUTE format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s GRANTED BY silt_role_admin',
                it.roleid::regrole, it.member::regrole, it.admin_option::text, it.inherit_option::text, it.set_option::text);
            EXECUTE format('REVOKE %s FROM %s GRANTED BY %s', it.roleid::regrole, it.member::regrole, 10::regrole);
        END LOOP;
    END LOOP;
END $$;
