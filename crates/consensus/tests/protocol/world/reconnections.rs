//! A writer's new connections, and the WAL that a snapshot of its memory makes it forget.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use silt_consensus::Action;

use super::{ClientId, World};
use crate::member;

const RECONNECTION_CHANCE: f64 = 0.3;

impl World {
    /// Mends the link from a writer to a server, with a new connection.
    pub fn reconnect(&mut self, id: ClientId, server: usize) {
        let link = (self.actors[id].site, server);
        self.lost_requests.remove(&link);
        self.lost_replies.remove(&link);
        self.tell_of_connection(id, server);
    }

    /// Sends what a writer sent between a snapshot that is taken now and its restore.
    pub fn append_forgotten(&mut self, id: ClientId, server: usize, bytes: Bytes) {
        let proposer = &self.actors[id].writer.as_ref().unwrap().proposer;
        let (term, start, commit) = (proposer.term(), proposer.end(), proposer.saved());
        self.inject(self.servers[server].me(), Action::Append { term, start, bytes, commit });
    }

    /// Clients show no clock to anyone, so for theirs to go back is for all others to leap on.
    pub fn set_clients_back(&mut self, time: Duration) {
        self.servers.iter_mut().for_each(|server| server.gained_time += time);
    }

    pub(super) fn reconnect_at_random(&mut self, id: ClientId) {
        for server in 0..self.servers.len() {
            if self.has_reconnections && self.dice.random_bool(RECONNECTION_CHANCE) {
                self.tell_of_connection(id, server);
            }
        }
    }

    fn tell_of_connection(&mut self, id: ClientId, server: usize) {
        let proposer = &mut self.actors[id].writer.as_mut().unwrap().proposer;
        proposer.note_new_connection(member(server).node);
        proposer.probe();
        self.serve_client(id);
    }
}
