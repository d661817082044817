//! The three populations of tenants that runs can fork. No seed makes one lighter than another.

/// The tenants of a fleet that have a primary. All others are asleep.
const FLEET_PRIMARIES: usize = 8;
/// With the 7.5 MB of an empty database, this makes 10 MB.
const FLEET_BYTES_MIN: u64 = 2_500_000;

/// Which tenants there are. They are numbered by *rank*, the most popular first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// A few small tenants, each with a primary.
    Mix { tenants: usize, largest_rows: usize },
    /// One tenant with a primary.
    Single { bytes: u64 },
    /// A few popular tenants with a primary, and a long tail that is asleep.
    Fleet { tenants: usize, largest_bytes: u64 },
}

/// A tenant's size, and with it its kind of [`Dataset`](crate::application::Dataset).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    StoredRows(usize),
    ComputedBytes(u64),
}

impl Size {
    /// About what its rows and their indexes take in Postgres.
    pub fn bytes(self) -> u64 {
        const STORED_ROW_BYTES: u64 = 3000;
        match self {
            Self::StoredRows(rows) => rows as u64 * STORED_ROW_BYTES,
            Self::ComputedBytes(bytes) => bytes,
        }
    }
}

/// How a tenant is left once it is loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Its primary commits throughout.
    Busy,
    /// It has no compute, and the caches keep of it what they will.
    Asleep,
    /// Asleep, and dropped from the caches, so it is only in object storage.
    Evicted,
}

impl Shape {
    pub fn tenants(self) -> usize {
        match self {
            Self::Mix { tenants, .. } | Self::Fleet { tenants, .. } => tenants,
            Self::Single { .. } => 1,
        }
    }

    /// How many of the first ranks are busy.
    pub fn primaries(self) -> usize {
        match self {
            Self::Fleet { tenants, .. } => FLEET_PRIMARIES.min(tenants.div_ceil(4)),
            _ => self.tenants(),
        }
    }

    /// The rank of the largest tenant.
    pub fn largest(self) -> usize {
        1.min(self.primaries() - 1)
    }

    /// Every other sleeping tenant is evicted, starting with the most popular.
    pub fn state(self, rank: usize) -> State {
        match rank.checked_sub(self.primaries()) {
            None => State::Busy,
            Some(place) if place.is_multiple_of(2) => State::Evicted,
            Some(_) => State::Asleep,
        }
    }

    /// Size follows popularity loosely, and the largest tenant is the second most popular.
    pub fn size(self, rank: usize) -> Size {
        let busy = self.primaries();
        let swapped = (rank ^ 1).min(busy - 1);
        match self {
            Self::Mix { largest_rows, .. } => Size::StoredRows(largest_rows / (swapped + 1)),
            Self::Single { bytes } => Size::ComputedBytes(bytes),
            Self::Fleet { largest_bytes, .. } => {
                // The largest sizes go to busy and to sleeping tenants in turn.
                let nth = 1 + match rank / busy {
                    0 => 2 * swapped,
                    1 => 2 * (rank - busy) + 1,
                    _ => rank,
                } as u64;
                // The first ten fall steeply, to a hundredth; the tail falls slowly.
                let bytes = largest_bytes / (nth * nth.min(10));
                Size::ComputedBytes(bytes.max(FLEET_BYTES_MIN))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleet_has_large_tenants_both_busy_and_evicted_and_a_long_small_tail() {
        let fleet = Shape::Fleet { tenants: 2000, largest_bytes: 10_000_000_000 };
        let tenant = |rank| (fleet.state(rank), fleet.size(rank));
        assert_eq!(tenant(1), (State::Busy, Size::ComputedBytes(10_000_000_000)));
        assert_eq!(tenant(8), (State::Evicted, Size::ComputedBytes(2_500_000_000)));
        assert_eq!(tenant(9), (State::Asleep, Size::ComputedBytes(625_000_000)));
        assert_eq!(tenant(1999), (State::Asleep, Size::ComputedBytes(FLEET_BYTES_MIN)));
    }
}
