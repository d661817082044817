//! The policy that stands in for a superuser's exemption from row security.

use silt_testkit::Cluster;

use super::Hosted;

#[tokio::test]
async fn a_superusers_exemption_reaches_its_functions_and_no_view_of_an_ordinary_admin() {
    let schema = "alter role reader bypassrls; create role admin; create role web;
        create table notes (who text); insert into notes values ('web'), ('other');
        alter table notes owner to admin, enable row level security, force row level security;
        create policy own on notes using (who = current_user);
        create view mine as table notes; alter view mine owner to admin;
        create function tally() returns int8 security definer language sql as 'select count(*) from notes';
        create table teams as table notes;
        alter table teams enable row level security, force row level security;
        create function is_member(text) returns bool security definer language sql
            as 'select $1 = max(who) from teams';
        create policy visible on teams using (is_member(who));
        grant select on mine, teams to web";
    let (cluster, source) = tokio::join!(Cluster::start(), Hosted::with(schema));
    cluster.silt(&source.import("")).await;
    let copy = cluster.connect("shop/main").await;
    assert_eq!(copy.rows("set role web; select who, tally() from mine").await, ["web|2"]);
    assert_eq!(copy.rows("table teams").await, ["web"]);

    let views = "create view every as table notes;
        create role api in role postgres; create view apis as table teams; alter view apis owner to api;
        create role app bypassrls; create view apps as table teams; alter view apps owner to app";
    source.superuser.execute(views).await;
    let refusal = cluster.try_silt(&source.import("--refresh --unmasked")).await.failure();
    assert!(refusal.contains("in public.mine: its owner would inherit"), "{refusal}");
    assert!(refusal.contains("in public.apis: its owner would inherit"), "{refusal}");
    assert!(refusal.contains("in public.apps: forced row security would apply"), "{refusal}");
}
