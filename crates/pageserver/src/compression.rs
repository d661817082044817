//! Compresses pages against the earlier versions that their reader has.

use std::collections::BTreeMap;

use silt_base::{Key, Lsn};
use silt_postgres::redo::restore_hints;
use silt_wire::protocol::compressed::compress;
use silt_wire::protocol::pages::Page;

use crate::access::Target;
use crate::reads::Reads;

/// `keys` are those of `pages`, which were read at `at`. An earlier version that cannot be read only
/// makes its page larger.
pub(crate) async fn compress_all(
    reads: &Reads,
    target: &Target,
    at: Lsn,
    keys: &[(Key, Option<Lsn>)],
    pages: &mut [Page],
) {
    let mut places_at = BTreeMap::<Option<Lsn>, Vec<usize>>::new();
    for (place, (_, earlier)) in keys.iter().enumerate() {
        // The caller's credentials were checked only up to `at`.
        places_at.entry(earlier.filter(|&earlier| earlier <= at)).or_default().push(place);
    }
    for (lsn, places) in places_at {
        let keys = Vec::from_iter(places.iter().map(|&place| keys[place].0));
        let earlier = match lsn {
            Some(lsn) => reads.get(target, &keys, true, lsn).await.unwrap_or_default(),
            None => Vec::new(),
        };
        let mut earlier = earlier.into_iter();
        for place in places {
            let page = &mut pages[place];
            let mut known = Vec::from(earlier.next().and_then(|it| it.value).unwrap_or_default());
            if let Ok(known) = known.as_mut_slice().try_into() {
                restore_hints(page.key, known);
            }
            page.value = page.value.as_ref().map(|value| compress(value, &known));
        }
    }
}
