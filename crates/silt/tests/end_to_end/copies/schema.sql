-- Something of each kind that a copy must bring, with owners that could not have made it.
create role clerk login;
create role "Head Office" in role clerk;
create schema sales authorization "Head Office";
create extension citext;
create type mood as enum ('fine', 'poor');
create domain price as numeric(8, 2) check (value >= 0);
create function twice(int) returns int language sql immutable return $1 * 2;
create aggregate total(int) (sfunc = int4pl, stype = int);
create function refuse() returns trigger language plpgsql as $$begin raise 'a trigger fired'; end$$;

create table customers (
    id int generated always as identity primary key, email citext unique initially deferred, mood mood,
    gone int, score float8, photo bytea, double_id int generated always as (twice(id)) stored);
alter table customers drop gone;
insert into customers (email, mood, score, photo)
select E'tab\t\\.\né' || n, 'fine', 1.0 / n, '\x00ff' from generate_series(1, 100) n;
create table sales.orders (id bigserial, customer int references customers, due date, amount price,
    primary key (id, due)) partition by range (due);
create table sales.early partition of sales.orders for values from (minvalue) to ('2027-01-02');
create table sales."the ""rest""" partition of sales.orders default;
insert into sales.orders (customer, due, amount)
select 1 + n % 100, date '2027-01-01' + n % 30, n % 977 from generate_series(1, 200000) n;
create table lines (sale bigint, due date, foreign key (sale, due) references sales.orders);
create table heirs (note text) inherits (lines);
insert into heirs values (1, '2027-01-02', 'only here');
create unlogged table nothing ();
insert into nothing default values;
create index on sales.orders (twice(customer));
create statistics paired on id, mood from customers;
create view moods as select id, mood from customers group by id;
create materialized view sums as select customer, sum(amount) from sales.orders group by 1;
create unique index on sums (customer);
create materialized view grand as select sum(sum) from sums;
create trigger refuse before insert on heirs for each row execute function refuse();
create policy own on customers to clerk using (id = 1);
comment on table customers is E'one\n\\! touch escaped\n';

alter table customers owner to clerk;
alter table sales.orders owner to clerk;
alter function twice owner to clerk;
grant usage on schema sales to clerk;
grant select on moods to clerk with grant option;
set role clerk;
grant select on moods to reader;
reset role;
revoke all on nothing from postgres;
alter default privileges for role clerk grant select on tables to reader;
alter database postgres set search_path = sales, "$user", public;
alter role reader set extra_float_digits = -5;
alter role reader set datestyle = 'sql, dmy';
select lo_from_bytea(4242, 'large');
grant select on large object 4242 to reader;
