//! Lets a role with `REPLICATION` publish `FOR ALL TABLES`, which Postgres keeps for superusers.
//!
//! That role can decode every table already. It creates an empty publication, with all of Postgres's
//! checks and its event triggers, and only the change of one column is made as a superuser.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null;

use super::{function, secrets, statements};

/// `CreatePublicationStmt`, in `parsenodes.h`.
#[repr(C)]
struct Creation {
    _tag: c_int,
    name: *const c_char,
    _options_and_objects: [*const c_void; 2],
    is_for_all_tables: bool,
}

/// Has `run` carry out the statement that it is given, which is `statement` or a copy.
///
/// # Safety
/// `statement` is a `CREATE PUBLICATION` that Postgres has given the utility hook. Postgres may leave
/// by `longjmp`.
pub unsafe fn create(statement: *mut c_void, run: impl FnOnce(*mut c_void)) {
    // SAFETY: these are their types in `miscadmin.h`, `nodes.h` and `pg_publication.h`.
    unsafe {
        let role = call!(c"GetUserId"() -> u32);
        if !(*creation_in(statement)).is_for_all_tables
            || secrets::is_superuser(role)
            || !call!(c"has_rolreplication"(role => u32) -> bool)
        {
            return run(statement);
        }
        // The original may be a cached plan's.
        let copy = call!(c"copyObjectImpl"(statement => *mut c_void) -> *mut c_void);
        (*creation_in(copy)).is_for_all_tables = false;
        let name = (*creation_in(copy)).name;
        run(copy);
        widen(call!(c"get_publication_oid"(name => *const c_char, false => bool) -> u32));
    }
}

unsafe fn creation_in(statement: *mut c_void) -> *mut Creation {
    // SAFETY: the field points to a statement of that kind.
    unsafe { statements::utility_field(statement).cast::<*mut Creation>().read() }
}

unsafe fn widen(publication: u32) {
    const BOOTSTRAP_SUPERUSER: u32 = 10;
    /// `SECURITY_LOCAL_USERID_CHANGE` and `SECURITY_RESTRICTED_OPERATION`.
    const RESTRICTED: c_int = 3;
    const OID: u32 = 26;
    /// It finds nothing through the `search_path`, which is the tenant's.
    const WIDEN: &CStr = c"UPDATE pg_catalog.pg_publication SET puballtables = true \
        WHERE oid OPERATOR(pg_catalog.=) $1";
    let (mut role, mut context) = (0, 0);
    // SAFETY: these are their types in `miscadmin.h`, `spi.h` and `inval.h`. An abort restores the role.
    unsafe {
        let become_role = |role: u32, context: c_int| {
            call!(c"SetUserIdAndSecContext"(role => u32, context => c_int) -> ());
        };
        call!(c"GetUserIdAndSecContext"(&mut role => *mut u32, &mut context => *mut c_int) -> ());
        become_role(BOOTSTRAP_SUPERUSER, context | RESTRICTED);
        call!(c"SPI_connect"() -> c_int);
        call!(c"SPI_execute_with_args"(WIDEN.as_ptr() => *const c_char, 1 => c_int,
            &OID => *const u32, &(publication as usize) => *const usize, null() => *const c_char,
            false => bool, 0 => i64) -> c_int);
        call!(c"SPI_finish"() -> c_int);
        become_role(role, context);
        call!(c"CacheInvalidateRelcacheAll"() -> ());
    }
}
