//! Machines that reboot in order, a catalog that holds their tickets and is often silent, and copies of
//! the disks as each stop left them.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::planted;
use silt_consensus::{Epoch, Recovery};

use super::storm::{SERVERS, Storm};
use crate::world::World;
use crate::world::server::Disk;

#[derive(Default)]
pub struct Tickets {
    unspent: [Option<u64>; SERVERS],
    copies: [Vec<(Disk, Recovery<()>)>; SERVERS],
}

impl Tickets {
    /// Half of the time only the process restarts, and keeps its boot witness.
    pub fn reboot_in_order(&mut self, storm: &mut Storm) {
        let index = storm.server();
        storm.crash(index);
        let world = &mut storm.world;
        let had_recovered = world.has_recovered(index);
        let recovery = &mut world.servers[index].recovery;
        let number = recovery.ticket.map_or_else(|| world.dice.random(), |it| it.number);
        if recovery.ticket.is_none() {
            self.unspent[index] = Some(number);
            recovery.hold_ticket(number);
        }
        let on_disk = recovery.clone().after_reboot(number);
        if world.dice.random() {
            *recovery = on_disk.clone();
        }
        self.copies[index].push((world.servers[index].disk.clone(), on_disk));
        world.restart(index, None);
        world.begin_hearing(index);
        if world.dice.random() {
            self.spend(world, index);
            assert!(!had_recovered || world.has_recovered(index), "an orderly reboot needs a peer");
        }
    }

    /// Returns whether there was a copy to put back.
    pub fn restore(&mut self, storm: &mut Storm, index: usize) -> bool {
        let (copies, dice) = (&self.copies[index], &mut storm.world.dice);
        let chosen = if dice.random() { copies.last() } else { copies.choose(dice) };
        let Some(copy) = chosen.cloned() else { return false };
        storm.crash(index);
        let world = &mut storm.world;
        (world.servers[index].disk, world.servers[index].recovery) = copy;
        world.has_old_epochs = true;
        world.oracle.old_disk = Some(world.servers[index].me());
        world.restart(index, None);
        world.begin_hearing(index);
        if world.dice.random_bool(0.7) {
            self.spend(world, index);
        }
        true
    }

    pub fn spend_one(&mut self, storm: &mut Storm) {
        let index = storm.server();
        self.spend(&mut storm.world, index);
    }

    /// An earlier ticket voids the present one too, since the catalog's mark exposes its disk.
    pub fn spend(&mut self, world: &mut World, index: usize) {
        let Some(ticket) = world.servers[index].recovery.ticket else { return };
        let is_valid = self.unspent[index].take() == Some(ticket.number);
        let (is_by_us, now) = (is_valid || planted::is_on("ticket-is-spent-twice"), clock(world));
        world.servers[index].recovery.note_ticket_spent(is_by_us, now);
        world.begin_hearing(index);
    }
}

fn clock(world: &World) -> Epoch {
    Epoch(world.now.as_nanos() as u64)
}
