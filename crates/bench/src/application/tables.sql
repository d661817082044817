create table users (
    id bigint primary key,
    login text not null unique,
    profile jsonb not null
);

create table repositories (
    id bigint primary key,
    owner_id bigint not null,
    name text not null,
    activity bigint not null
);

create table pull_requests (
    id bigint primary key,
    repository_id bigint not null,
    author_id bigint not null,
    is_open boolean not null,
    title text not null,
    body text not null,
    labels text[] not null,
    additions integer not null,
    revision bigint not null
);

create table comments (
    id bigint primary key,
    pull_request_id bigint not null,
    author_id bigint not null,
    body text not null,
    anchor jsonb not null
);

-- Primaries add check runs and remove as many old ones, so that tenants keep their size.
create table check_runs (
    id bigint primary key,
    pull_request_id bigint not null,
    details jsonb not null
);

-- How many transactions each of the primary's connections has committed.
create table writers (
    id integer primary key,
    steps bigint not null
);

create table schema_migrations (
    version bigint primary key,
    applied_at timestamptz not null default now()
);
