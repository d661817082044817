//! Keeps `pg_read_all_data` and `BYPASSRLS` to the tenant's own data.
//!
//! Any URL can take every ordinary role, so neither may open what superusers keep: the passwords
//! in the catalogs, and rows behind a superuser's row security. No privilege can say that, and none
//! could be changed in a branch's past.
//!
//! Postgres may leave the hooks by `longjmp`, so they have nothing to drop.

use std::ffi::CStr;
use std::sync::OnceLock;

use crate::postgres::secrets::{self, Access, Hooks, Pointer};

const FIRST_NORMAL_OID: u32 = 16384;
const PG_STATISTIC: u32 = 2619;
/// `pg_authid`, `pg_user_mapping` and `pg_subscription`.
const CATALOGS: [u32; 3] = [1260, 1418, 6100];
/// Those catalogs, the views that show them to whoever may select, their samples, and their TOAST.
const COLUMNS: [(&CStr, &[&CStr]); 10] = [
    (c"pg_authid", &[c"rolpassword"]),
    (c"pg_user_mapping", &[c"umoptions"]),
    (c"pg_subscription", &[c"subconninfo"]),
    (c"pg_shadow", &[c"passwd"]),
    (c"_pg_user_mappings", &[c"umoptions"]),
    (c"pg_statistic", &[c"stavalues1", c"stavalues2", c"stavalues3", c"stavalues4", c"stavalues5"]),
    (c"pg_toast_1260", &[c"chunk_data"]),
    (c"pg_toast_1418", &[c"chunk_data"]),
    (c"pg_toast_6100", &[c"chunk_data"]),
    (c"pg_toast_2619", &[c"chunk_data"]),
];

static NEXT_HOOKS: OnceLock<Hooks> = OnceLock::new();

/// For the postmaster, whose children inherit the hooks.
pub unsafe fn guard() {
    let hooks: Hooks = (Some(on_permitted), Some(on_relation), Some(on_statistics));
    NEXT_HOOKS.get_or_init(|| unsafe { secrets::replace_hooks(hooks) });
}

unsafe extern "C" fn on_permitted(range_table: Pointer, second: usize, third: usize) -> bool {
    let (mut accesses, raises) = unsafe { secrets::accesses(range_table, second, third) };
    let examine = |access: Access| unsafe {
        if let Some(compute) = super::COMPUTE.get() {
            super::unlogged::before_access(compute, access.relation);
        }
        refusal(&access)
    };
    let Some(refusal) = accesses.find_map(examine) else {
        return NEXT_HOOKS.wait().0.is_none_or(|next| unsafe { next(range_table, second, third) });
    };
    if raises {
        unsafe { secrets::deny(refusal) };
    }
    false
}

unsafe fn refusal(access: &Access) -> Option<&'static CStr> {
    if access.relation < FIRST_NORMAL_OID {
        (access.is_by_reader_of_all_data() && !access.is_by_superuser() && reads_secret(access))
            .then_some(
                c"permission denied: pg_read_all_data opens no column that may hold a password",
            )
    } else {
        let is_refused = access.passes_row_security()
            && access.is_of_superusers_relation()
            && !access.is_by_superuser()
            // Where `app` is a superuser, the URL opens everything, and the tenant's own tables are such.
            && !unsafe { secrets::has_superuser_logged_in() || secrets::is_app_superuser() };
        is_refused.then_some(
            c"permission denied: a role with BYPASSRLS cannot use a superuser's table that has row \
            security",
        )
    }
}

fn reads_secret(access: &Access) -> bool {
    let name = access.relation_name();
    COLUMNS.iter().any(|(it, columns)| *it == name && columns.iter().any(|it| access.reads(it)))
}

/// `pg_stats` shows the samples of every column that the role has a privilege on.
unsafe extern "C" fn on_relation(planner: Pointer, relation: u32, is_parent: bool, scan: Pointer) {
    if relation == PG_STATISTIC && !unsafe { secrets::has_superuser_logged_in() } {
        for catalog in CATALOGS {
            unsafe { secrets::leave_out_rows(planner, scan, catalog) };
        }
    }
    if let Some(next) = NEXT_HOOKS.wait().1 {
        unsafe { next(planner, relation, is_parent, scan) };
    }
}

/// The planner passes samples to a query's operators before any permission is checked. So it gets none.
unsafe extern "C" fn on_statistics(
    planner: Pointer,
    entry: Pointer,
    column: i16,
    found: Pointer,
) -> bool {
    CATALOGS.contains(&unsafe { secrets::relation_of(entry) })
        || NEXT_HOOKS.wait().2.is_some_and(|next| unsafe { next(planner, entry, column, found) })
}
