//! What a plan leaves behind, once it is committed and if it is not.

use silt_api::CreateBranch;
use silt_base::Incarnation;
use silt_wire::Role;

use super::fixture::{Fixture, heartbeat, name};
use crate::rows::{Node, RequestId};

#[tokio::test]
async fn only_a_committed_plan_counts_against_its_nodes() {
    let Fixture { controller, tenant, .. } = &Fixture::new().await;
    for node in ["a", "b", "c"] {
        let mut acceptor = heartbeat(Role::Acceptor, node);
        acceptor.status.incarnation = Some(Incarnation(1));
        controller.nodes.hear(&acceptor).unwrap();
    }
    controller.nodes.hear(&heartbeat(Role::Compute, "host")).unwrap();
    controller.nodes.sync().await.unwrap();
    let fork = async |branch: &str, request| {
        let place = controller.admission.admit_wake(&"app.shop.new".parse().unwrap()).ok();
        let wanted = CreateBranch::fork(branch, "main");
        controller.waker.fork(tenant, &wanted, RequestId::new(request), place).await
    };
    let loads = || {
        ["a", "b", "c", "host"].map(|it| controller.nodes.roster().get(name(it)).unwrap().load())
    };

    // The roster still has the acceptor, so the plan is made and its commit is refused.
    let row = controller.rows.get(&Node::at(name("c"))).await.unwrap().unwrap();
    controller.rows.write(|transaction| transaction.delete(Node::at(name("c")))).await.unwrap();
    fork("refused", 2).await.unwrap_err();
    assert_eq!(loads(), [0; 4]);

    controller.rows.write(|transaction| transaction.put(&row)).await.unwrap();
    fork("made", 3).await.unwrap();
    assert_eq!(loads(), [1; 4]);
}
