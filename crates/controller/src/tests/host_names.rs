//! Two living processes have one compute host's name, and controllers hear them in any order.

use silt_base::BootId;
use silt_wire::Role;
use silt_wire::protocol::control::Heartbeat;

use super::fixture::{Fixture, heartbeat, name};
use crate::rows::Node;

fn run(boot: u128, port: u16) -> Heartbeat {
    let (boot, address) = (BootId(boot), format!("127.0.0.1:{port}"));
    Heartbeat { boot, address, ..heartbeat(Role::Compute, "host") }
}

#[tokio::test]
async fn a_controller_that_restarts_leaves_a_host_s_name_with_its_holder() {
    let (fixture, thawed, holder) = (Fixture::new().await, run(1, 1), run(2, 2));
    fixture.controller.nodes.hear(&holder).unwrap();
    fixture.controller.nodes.sync().await.unwrap();
    for order in [[&thawed, &holder, &thawed], [&holder, &thawed, &holder]] {
        let restarted = fixture.another_controller();
        restarted.bootstrap.check_catalog().await.unwrap();
        for heard in order {
            assert_eq!(restarted.nodes.hear(heard).is_ok(), heard.boot == holder.boot);
        }
        restarted.nodes.hear(&run(3, 2)).expect("a host that restarts in its place does not wait");
    }
}

#[tokio::test]
async fn only_a_row_from_after_a_controller_s_choice_of_a_host_undoes_that() {
    let fixture = Fixture::new().await;
    let (nodes, rows) = (&fixture.controller.nodes, &fixture.controller.rows);
    let (first, second) = (run(1, 1), run(2, 1));
    nodes.hear(&first).unwrap();
    nodes.sync().await.unwrap();
    let stored = rows.get(&Node::at(name("host"))).await.unwrap().unwrap();
    nodes.hear(&second).unwrap();
    nodes.learn(vec![stored.clone()]);
    nodes.hear(&first).expect_err("that row is older than the choice");
    nodes.sync().await.unwrap();
    nodes.learn(vec![stored]);
    nodes.hear(&first).unwrap();
    nodes.hear(&second).unwrap_err();
}
