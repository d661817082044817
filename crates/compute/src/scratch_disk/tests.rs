use super::*;

const MIB: u64 = 1 << 20;
const AMPLE: Bounds = Bounds { limit: 80 * MIB, coming: 0, target: 10 * MIB };
const UNBOUNDED: Bounds = Bounds { limit: u64::MAX, coming: 0, target: u64::MAX };

fn disk(ample: Bounds, budget: u64) -> Arc<Disk> {
    Disk::new(Capacity { ample, budget, cached: u64::MAX, shared_buffers: 0 })
}

/// A scratch whose pages must all stay.
fn holding(disk: &Arc<Disk>, tenant: u128, mebibytes: u64) -> (Allotment, Termination) {
    let termination = Termination::default();
    let mut allotment = disk.allot(TenantId(tenant), termination.clone());
    allotment.resize(0, 0);
    hold(&mut allotment, mebibytes);
    (allotment, termination)
}

fn hold(allotment: &mut Allotment, mebibytes: u64) -> Bounds {
    allotment.resize(mebibytes * MIB, mebibytes * MIB)
}

/// Returns the target, in MiB.
fn cache(allotment: &mut Allotment, mebibytes: u64) -> u64 {
    allotment.resize(mebibytes * MIB, 0).target / MIB
}

#[test]
fn the_largest_scratch_of_the_heaviest_tenant_gives_way() {
    let disk = disk(AMPLE, 100 * MIB);
    let mut forks = [20, 25, 20, 1].map(|mebibytes| holding(&disk, 1, mebibytes));
    let (mut other, termination) = holding(&disk, 2, 34);
    assert_eq!(hold(&mut other, 34).limit, 50 * MIB);
    hold(&mut other, 50);
    let is_alive = forks.each_ref().map(|(_, termination)| termination.check().is_ok());
    assert_eq!(is_alive, [true, false, true, true]);
    assert!(forks[1].0.has_given_way() && hold(&mut forks[1].0, 40) == AMPLE);

    // By now it is the heaviest itself, and may only have what is free.
    assert_eq!(hold(&mut other, 50).limit, 59 * MIB);
    assert!(hold(&mut other, 60) == AMPLE && termination.check().is_err());
    drop((forks, other));
    assert_eq!(disk.ledger.lock().held, 0);
}

#[test]
fn bounds_narrow_as_the_file_system_fills() {
    let disk = disk(AMPLE, u64::MAX);
    let (mut allotment, _) = holding(&disk, 1, 24);
    assert_eq!(hold(&mut allotment, 24), AMPLE);
    disk.note_available(26 * MIB, 24 * MIB);
    assert_eq!(hold(&mut allotment, 24), Bounds { limit: 40 * MIB, coming: 0, target: 6 * MIB });
    assert_eq!(
        hold(&mut allotment, 30),
        Bounds { limit: 40 * MIB, coming: 0, target: 5 * MIB / 2 }
    );
}

#[test]
fn a_scratch_that_grows_between_two_measurements_keeps_its_budget() {
    let disk = disk(AMPLE, u64::MAX);
    let (mut allotment, _) = holding(&disk, 1, 10);
    disk.note_available(90 * MIB, 10 * MIB);
    assert_eq!(hold(&mut allotment, 10).limit, 80 * MIB);
    disk.note_available(30 * MIB, 70 * MIB);
    assert_eq!(hold(&mut allotment, 70).limit, 80 * MIB);
}

#[test]
fn a_lone_primary_caches_in_most_of_the_disk_and_others_take_their_share_of_that() {
    let disk = disk(UNBOUNDED, 1000 * MIB);
    let [mut primary, mut fork, mut other] = [1, 2, 2].map(|tenant| holding(&disk, tenant, 0).0);
    assert_eq!(cache(&mut primary, 750), 750);
    assert_eq!(
        fork.resize(0, 0),
        Bounds { limit: 750 * MIB, coming: 250 * MIB, target: 375 * MIB }
    );
    cache(&mut fork, 50);
    assert_eq!(cache(&mut primary, 750), 700);
    hold(&mut other, 150);
    assert_eq!(cache(&mut primary, 700), 550);
    cache(&mut fork, 300);
    assert_eq!(cache(&mut primary, 550), 300);
    drop((fork, other));
    assert_eq!(cache(&mut primary, 300), 750);
}

#[test]
fn a_scratch_that_can_shrink_is_not_stopped_unless_it_fails_to_on_a_full_file_system() {
    for shrinks in [true, false] {
        let disk = disk(UNBOUNDED, u64::MAX);
        disk.note_available(1250 * MIB, 0);
        let [(mut primary, termination), (mut fork, _)] = [1, 2].map(|it| holding(&disk, it, 0));
        cache(&mut primary, 750);
        hold(&mut fork, 0);
        for _ in 0..20 {
            hold(&mut fork, 400);
            cache(&mut primary, 750);
        }
        assert!(termination.check().is_ok());
        disk.note_available(0, 1150 * MIB);
        for look in 0..20 {
            cache(&mut primary, if shrinks { 750 - 10 * look } else { 750 });
            hold(&mut fork, 400);
        }
        assert_eq!((termination.check().is_ok(), fork.has_given_way()), (shrinks, false));
    }
}

#[test]
fn no_page_may_stay_unoffered_on_a_disk_that_is_full_of_pages_that_stay() {
    let disk = disk(UNBOUNDED, 100 * MIB);
    let [mut first, mut second] = [1, 2].map(|tenant| holding(&disk, tenant, 40).0);
    second.resize(54 * MIB, 50 * MIB);
    assert_eq!(first.resize(54 * MIB, 50 * MIB).target, 0);
}

#[test]
fn a_scratch_that_passes_its_limit_is_stopped_whatever_it_says_it_can_drop() {
    let (mut allotment, termination) = holding(&disk(UNBOUNDED, 100 * MIB), 1, 0);
    cache(&mut allotment, 110);
    assert!(termination.check().is_err());
}

#[test]
fn a_limit_that_falls_leaves_room_for_dirty_buffers_and_no_more() {
    let capacity =
        Capacity { ample: UNBOUNDED, budget: u64::MAX, cached: 0, shared_buffers: 8 * MIB };
    let disk = Disk::new(capacity);
    let (mut allotment, termination) = holding(&disk, 1, 21);
    disk.note_available(0, 21 * MIB);
    assert_eq!([21, 29, 31].map(|it| hold(&mut allotment, it).limit), [32 * MIB; 3]);
    assert!(termination.check().is_ok());
}

#[test]
fn cached_pages_cost_at_most_a_quarter_of_a_computes_memory() {
    use clap::{Args, FromArgMatches};
    let command = crate::options::Options::augment_args(clap::Command::new("host"));
    let matches = command.get_matches_from(["host", "--compute-memory=8GiB"]);
    let options = FromArgMatches::from_arg_matches(&matches).unwrap();
    let target = |directory: &str| Capacity::of(&options, directory.as_ref()).ample.target / MIB;
    assert_eq!((target("/proc") >> 10, target("/dev/shm")), (334, 2035));
}
