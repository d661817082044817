//! Machines that reboot in order, a catalog that holds their tickets and is often silent, and copies of
//! the disks as each stop left them. The catalog's marks expose no copy here.

use rand::Rng;
use rand::seq::IndexedRandom;
use silt_base::planted;
use silt_consensus::Recovery;

use super::storm::{SERVERS, Storm};
use crate::world::World;
use crate::world::server::Disk;

#[derive(Default)]
pub struct Tickets {
    unspent: [Option<u64>; SERVERS],
    copies: [Vec<(Disk, Recovery<()>)>; SERVERS],
}

impl Tickets {
    /// Returns what the stop leaves on the disk.
    pub fn stop_in_order(&mut self, storm: &mut Storm, index: usize) -> Recovery<()> {
        storm.crash(index);
        let world = &mut storm.world;
        let running = world.servers.iter().filter(|it| it.is_up && world.dice.random_bool(0.8));
        let (witnesses, number) = (running.map(|it| it.me()).collect(), world.run_of(index));
        self.unspent[index] = Some(number);
        let server = &mut world.servers[index];
        server.recovery.hold_ticket(number, witnesses);
        let left = server.recovery.clone();
        self.copies[index].push((server.disk.clone(), left.clone()));
        left
    }

    /// Half of the time only the process restarts, and keeps its boot witness.
    pub fn reboot_in_order(&mut self, storm: &mut Storm, index: usize) {
        let (left, world) = (self.stop_in_order(storm, index), &mut storm.world);
        if world.dice.random() {
            world.reboot_with_ticket(index, left);
        } else {
            world.begin_run(index);
            world.restart(index, None);
            world.begin_hearing(index);
        }
        self.begin_to_use_up(world, index);
    }

    /// Returns whether there was a copy to put back.
    pub fn restore(&mut self, storm: &mut Storm, index: usize) -> bool {
        let (copies, dice) = (&self.copies[index], &mut storm.world.dice);
        let chosen = if dice.random() { copies.last() } else { copies.choose(dice) };
        let Some((disk, left)) = chosen.cloned() else { return false };
        storm.crash(index);
        let world = &mut storm.world;
        world.servers[index].disk = disk;
        world.oracle.old_disk = Some(world.servers[index].me());
        world.reboot_with_ticket(index, left);
        self.begin_to_use_up(world, index);
        true
    }

    pub fn begin_to_use_up(&mut self, world: &mut World, index: usize) {
        if world.dice.random() {
            self.spend(world, index);
        }
        let chance = *[0.0, 0.5, 1.0].choose(&mut world.dice).unwrap();
        for witness in 0..SERVERS {
            if world.dice.random_bool(chance) {
                world.tell_witness(index, witness);
            }
        }
    }

    pub fn spend_one(&mut self, storm: &mut Storm) {
        let index = storm.server();
        self.spend(&mut storm.world, index);
    }

    /// An old catalog is accepted, which voids the tickets that it has brought back.
    pub fn void_all(&mut self) {
        for (unspent, copies) in self.unspent.iter_mut().zip(&self.copies) {
            let brought_back = copies.last().and_then(|(_, left)| left.ticket.unspent());
            *unspent = brought_back.filter(|_| planted::is_on("old-catalog-keeps-tickets"));
        }
    }

    fn spend(&mut self, world: &mut World, index: usize) {
        let recovery = &mut world.servers[index].recovery;
        let (Some(number), epoch) = (recovery.ticket.unspent(), recovery.epoch()) else { return };
        let is_valid = self.unspent[index].take_if(|it| *it == number).is_some();
        recovery.note_ticket_spent(is_valid || planted::is_on("ticket-is-spent-twice"));
        if recovery.epoch() != epoch {
            world.begin_hearing(index);
        }
    }
}
