//! Pieces of a source, each with questions that a copy must answer alike.
//!
//! `OWNER` stands for the role that owns the database, and `GUEST` for one with few rights.
//! A superuser runs the statements.

pub struct Part {
    pub statements: &'static str,
    pub questions: &'static [&'static str],
}

pub const ALL: [&Part; 9] = [
    &DAYS,
    &WORDS,
    &SHORT_NAMES,
    &BACKSLASHES,
    &SUPERUSERS_VIEWS,
    &GRANTS,
    &CHAINS,
    &HASHED_ENUM,
    &MEMBERS,
];

pub const DAYS: Part = Part {
    statements: "set role OWNER;
        create function day_of(timestamptz) returns date immutable language plpgsql
            as 'begin return $1::date; end';
        create table orders (at timestamptz, day date generated always as (day_of(at)) stored);
        insert into orders select timestamptz '2026-01-01' + n * interval '1h' from generate_series(0, 40) n;
        create index on orders (day_of(at));
        create materialized view daily as select at::date, count(*) from orders group by 1;
        grant select on orders, daily to GUEST",
    questions: &[
        "table orders",
        "table daily",
        "set local enable_seqscan = off; select at from orders where day_of(at) = '2026-01-01'",
    ],
};

pub const WORDS: Part = Part {
    statements: "create text search configuration public.own (copy = german);
        set default_text_search_config = 'public.own'; set datestyle = 'sql, dmy';
        set intervalstyle = sql_standard; set array_nulls = off;
        alter database postgres set default_text_search_config from current;
        alter database postgres set datestyle from current;
        alter database postgres set intervalstyle from current;
        alter database postgres set array_nulls from current;
        create table titles as select 'Alte Häuser' as title, date '2026-02-03' as day,
            interval '-1 day' + interval '2 hours' as span, array['NULL', null] as tags;
        create materialized view words as select to_tsvector(title), day::text, span::text from titles;
        grant select on titles, words to public",
    questions: &["table titles", "table words", "select plainto_tsquery('Häuser')"],
};

pub const SHORT_NAMES: Part = Part {
    statements: "create extension citext; create schema tools; grant usage on schema tools to public;
        create extension unaccent schema tools; set role OWNER;
        create function is_open(citext) returns bool immutable language plpgsql
            as $$ begin return $1 = 'open'; end $$;
        create function plain(text) returns text immutable language sql
            as $$ select tools.unaccent('tools.unaccent', $1) $$;
        create table tickets (id int, state citext, waits bool generated always as (is_open(state)) stored);
        create index on tickets (id) where is_open(state); create index on tickets (plain(state));
        insert into tickets values (1, 'open'), (2, 'OPEN'), (3, 'fermé')",
    questions: &[
        "table tickets",
        "set local enable_seqscan = off; select id from tickets where is_open(state)",
    ],
};

pub const BACKSLASHES: Part = Part {
    statements: r"create table contacts (phone text check (phone !~ '\s'), folder text default 'C:\files',
            digits text generated always as (regexp_replace(phone, '\D', '', 'g')) stored);
        create unique index on contacts (regexp_replace(phone, '\D', '', 'g'));
        insert into contacts values ('+1-555'); grant all on contacts to GUEST;
        alter database postgres set standard_conforming_strings = off",
    questions: &[
        "table contacts",
        "insert into contacts values ('1 2')",
        "insert into contacts values ('1555')",
        "insert into contacts values ('1-2') returning *",
    ],
};

pub const SUPERUSERS_VIEWS: Part = Part {
    statements: "set role OWNER; create schema inner_room; create table inner_room.audit (id serial, who name);
        create table notes as select unnest(array['GUEST', 'ada', 'bob'])::name as author;
        create table forced as table notes;
        alter table notes enable row level security;
        alter table forced enable row level security, force row level security;
        create policy own on notes using (author = current_user);
        create policy own on forced using (author in (current_user, 'ada'));
        grant select, insert on notes, forced to GUEST;
        create materialized view owners_count as select count(*) from forced;
        reset role;
        create view all_notes as table notes union all table forced;
        create materialized view all_count as select count(*) from all_notes;
        create materialized view guests_count as select count(*) from notes with no data;
        alter materialized view guests_count owner to GUEST; refresh materialized view guests_count;
        grant select on all_notes, all_count, owners_count, guests_count to public;
        create function note() returns trigger security definer language plpgsql
            as 'begin insert into inner_room.audit (who) values (current_user); return new; end';
        create trigger note after insert on notes for each row execute function note()",
    questions: &[
        "table notes",
        "table forced",
        "table all_notes",
        "select * from all_count, owners_count, guests_count",
        "table inner_room.audit",
        "insert into notes values (current_user) returning *",
        "insert into notes values ('eve')",
    ],
};

pub const GRANTS: Part = Part {
    statements: "revoke temporary on database postgres from public;
        select lo_from_bytea(70000, 'contract'); comment on large object 70000 is 'signed';
        grant select on large object 70000 to reader, GUEST with grant option;
        set role OWNER; create table prices (amount int, secret int);
        grant select on prices to analyst with grant option; grant select (amount) on prices to GUEST;
        grant select on prices to reader",
    questions: &[
        "create table public.coupons ()",
        "create temporary table scratch ()",
        "create schema more",
        "select amount from prices",
        "select secret from prices",
        "select grantor::regrole from pg_class, aclexplode(relacl)
            where relname = 'prices' and grantee = 'reader'::regrole",
        "select lo_get(70000), obj_description(70000, 'pg_largeobject') where current_user = 'GUEST'",
        "select count(*) from pg_largeobject_metadata, aclexplode(lomacl) where is_grantable",
    ],
};

pub const CHAINS: Part = Part {
    statements: "create table people (id int primary key, name text); insert into people values (1, 'Ada');
        create function share() returns int8 language plpgsql as 'begin return (table public.shares); end';
        create materialized view by_function as select public.share() with no data;
        create materialized view grouped as select id, name from people group by id;
        create view between_them as table grouped; create materialized view again as table between_them;
        create materialized view shares as select 100 / count(*) as share from people;
        create materialized view shares_again as table shares; refresh materialized view by_function;
        grant select on by_function, again, shares_again to public",
    questions: &["select * from by_function, again, shares_again"],
};

pub const HASHED_ENUM: Part = Part {
    statements: "select lo_unlink(lo_create(0)) from generate_series(1, 500); set role OWNER;
        create type area as enum ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k', 'l'); commit;
        create table visits (area area primary key) partition by hash (area);
        create table visits_0 partition of visits for values with (modulus 2, remainder 0);
        create table visits_1 partition of visits for values with (modulus 2, remainder 1);
        insert into visits select unnest(enum_range(null::area))",
    questions: &["table visits", "select * from visits where area = 'g'"],
};

pub const MEMBERS: Part = Part {
    statements: "create extension hstore; set role OWNER;
        create table synonyms (id serial primary key, words hstore);
        insert into synonyms (words) values ('big => large'); grant select on synonyms to GUEST;
        create function synonym(text) returns text return (select words -> $1 from synonyms);
        reset role; alter extension hstore add table synonyms; alter extension hstore add function synonym",
    questions: &[
        "select synonym('big')",
        "insert into synonyms default values returning id",
        "select count(*) from pg_depend where objid = 'synonyms'::regclass and deptype = 'e'",
    ],
};
