//! What Postgres's executor and planner say of the relations in a statement.

use std::ffi::{CStr, c_char, c_int, c_void};

use super::{function, major, raise, variable};

pub type Pointer = *mut c_void;
/// Postgres 15 passes a range table and whether to raise an error. Later versions have a list of
/// `RTEPermissionInfo` between the two.
pub type PermissionHook = unsafe extern "C" fn(Pointer, usize, usize) -> bool;
pub type RelationHook = unsafe extern "C" fn(Pointer, u32, bool, Pointer);
pub type StatisticsHook = unsafe extern "C" fn(Pointer, Pointer, i16, Pointer) -> bool;
pub type Hooks = (Option<PermissionHook>, Option<RelationHook>, Option<StatisticsHook>);

/// Returns those that Postgres would have called.
///
/// # Safety
/// The hooks must call those in turn.
pub unsafe fn replace_hooks(hooks: Hooks) -> Hooks {
    // SAFETY: these are their types in `executor.h`, `plancat.h` and `selfuncs.h`.
    unsafe {
        (
            variable::<Option<PermissionHook>>(c"ExecutorCheckPerms_hook").replace(hooks.0),
            variable::<Option<RelationHook>>(c"get_relation_info_hook").replace(hooks.1),
            variable::<Option<StatisticsHook>>(c"get_relation_stats_hook").replace(hooks.2),
        )
    }
}

/// # Safety
/// `node` must have a `T` at that offset.
unsafe fn field<T>(node: Pointer, offset: usize) -> T {
    // SAFETY: as for this function.
    unsafe { node.byte_add(offset).cast::<T>().read() }
}

/// One use of a relation that Postgres has permitted. It exists only in a transaction, and Postgres
/// may leave its methods by `longjmp`.
pub struct Access {
    pub relation: u32,
    role: u32,
    columns_read: Pointer,
}

/// The accesses that a [`PermissionHook`] is asked about, and whether it is to raise an error.
///
/// # Safety
/// These must be its arguments, and the result must not outlast it.
pub unsafe fn accesses(
    range_table: Pointer,
    second: usize,
    third: usize,
) -> (impl Iterator<Item = Access>, bool) {
    // The offsets of `relid`, `requiredPerms`, `checkAsUser` and `selectedCols`, in `parsenodes.h`.
    let (list, raises, [relation, wanted, role, columns]) = match major() {
        15 => (range_table, second, [8, 196, 200, 208]),
        _ => (second as Pointer, third, [4, 16, 24, 32]),
    };
    // SAFETY: these are the places of a list's cells and length in `pg_list.h`. An empty one is null.
    let entries: &[Pointer] = unsafe {
        match list.is_null() {
            true => &[],
            false => std::slice::from_raw_parts(field(list, 16), field::<c_int>(list, 4) as usize),
        }
    };
    // SAFETY: each entry has those fields, and this is the function's type in `miscadmin.h`.
    let access = move |entry: &Pointer| unsafe {
        (field::<u32>(*entry, wanted) != 0).then(|| Access {
            relation: field(*entry, relation),
            role: match field(*entry, role) {
                0 => call!(c"GetUserId"() -> u32),
                owner_of_view => owner_of_view,
            },
            columns_read: field(*entry, columns),
        })
    };
    (entries.iter().filter_map(access), raises as u8 != 0)
}

impl Access {
    pub fn is_by_superuser(&self) -> bool {
        // SAFETY: there is a transaction.
        unsafe { is_superuser(self.role) }
    }

    pub fn is_by_reader_of_all_data(&self) -> bool {
        const PG_READ_ALL_DATA: u32 = 6181;
        // SAFETY: this is its type in `acl.h`.
        unsafe { call!(c"has_privs_of_role"(self.role => u32, PG_READ_ALL_DATA => u32) -> bool) }
    }

    pub fn relation_name(&self) -> &CStr {
        // SAFETY: this is its type in `lsyscache.h`. The name is freed with the statement's memory.
        unsafe {
            let name = call!(c"get_rel_name"(self.relation => u32) -> *const c_char);
            if name.is_null() { c"" } else { CStr::from_ptr(name) }
        }
    }

    /// By itself, or with the whole row.
    pub fn reads(&self, column: &CStr) -> bool {
        /// The set's members are offset by `FirstLowInvalidHeapAttributeNumber`.
        const WHOLE_ROW: c_int = 7;
        // SAFETY: these are their types in `lsyscache.h` and `bitmapset.h`.
        unsafe {
            let number =
                call!(c"get_attnum"(self.relation => u32, column.as_ptr() => *const c_char) -> i16);
            let has =
                |it| call!(c"bms_is_member"(it => c_int, self.columns_read => Pointer) -> bool);
            has(WHOLE_ROW) || has(WHOLE_ROW + c_int::from(number))
        }
    }

    /// Whether the relation has row security that does not apply to the role.
    pub fn passes_row_security(&self) -> bool {
        const RLS_NONE_ENV: c_int = 1;
        // SAFETY: this is its type in `rls.h`.
        let verdict = unsafe {
            call!(c"check_enable_rls"(self.relation => u32, self.role => u32, true => bool) -> c_int)
        };
        verdict == RLS_NONE_ENV
    }

    pub fn is_of_superusers_relation(&self) -> bool {
        const PG_CLASS: u32 = 1259;
        // SAFETY: there is a transaction.
        unsafe { owner(PG_CLASS, self.relation).is_some_and(|it| is_superuser(it)) }
    }
}

/// # Safety
/// Only in a transaction. Postgres may leave by `longjmp`.
pub unsafe fn is_superuser(role: u32) -> bool {
    // SAFETY: this is its type in `miscadmin.h`.
    unsafe { call!(c"superuser_arg"(role => u32) -> bool) }
}

/// # Safety
/// As for [`is_superuser`].
pub unsafe fn has_superuser_logged_in() -> bool {
    // SAFETY: this is its type in `miscadmin.h`.
    unsafe { is_superuser(call!(c"GetAuthenticatedUserId"() -> u32)) }
}

/// # Safety
/// As for [`is_superuser`].
pub unsafe fn is_app_superuser() -> bool {
    // SAFETY: this is its type in `acl.h`.
    unsafe {
        is_superuser(call!(c"get_role_oid"(c"app".as_ptr() => *const c_char, true => bool) -> u32))
    }
}

/// # Safety
/// As for [`is_superuser`].
pub unsafe fn owner(catalog: u32, id: u32) -> Option<u32> {
    // SAFETY: these are their types in `objectaddress.h` and `syscache.h`.
    unsafe {
        let cache = call!(c"get_object_catcache_oid"(catalog => u32) -> c_int);
        let column = call!(c"get_object_attnum_owner"(catalog => u32) -> i16);
        let row = call!(c"SearchSysCache1"(cache => c_int, id as usize => usize) -> Pointer);
        if row.is_null() {
            return None;
        }
        let owner = call!(c"SysCacheGetAttr"(
            cache => c_int, row => Pointer, column => i16, &mut false => *mut bool) -> usize);
        call!(c"ReleaseSysCache"(row => Pointer) -> ());
        Some(owner as u32)
    }
}

/// # Safety
/// `entry` must be a `RangeTblEntry`.
pub unsafe fn relation_of(entry: Pointer) -> u32 {
    // SAFETY: that is where each version has `relid`.
    unsafe { field(entry, if major() < 17 { 8 } else { 28 }) }
}

/// Has a scan pass over the rows whose first column is the OID `value`.
///
/// # Safety
/// Only in a [`RelationHook`], with its `PlannerInfo` and `RelOptInfo`.
pub unsafe fn leave_out_rows(planner: Pointer, scan: Pointer, value: u32) {
    const OID: u32 = 26;
    const NOT_EQUAL: u32 = 608;
    const RELIDS_AT: usize = 8;
    // The offset of `baserestrictinfo`, in `pathnodes.h`.
    let conditions_at = match major() {
        15 => 280,
        16 => 288,
        17 | 18 => 296,
        other => unreachable!("no host starts Postgres {other}"),
    };
    // SAFETY: these are their types in `bitmapset.h`, `makefuncs.h`, `planmain.h` and `pg_list.h`.
    // Of the last two zeros for a condition, versions after 15 take only one.
    unsafe {
        let relids = field::<Pointer>(scan, RELIDS_AT);
        let place = call!(c"bms_singleton_member"(relids => Pointer) -> c_int);
        let column = call!(c"makeVar"(
            place => c_int, 1 => i16, OID => u32, -1 => i32, 0 => u32, 0 => u32) -> Pointer);
        let constant = call!(c"makeConst"(OID => u32, -1 => i32, 0 => u32, 4 => c_int,
            value as usize => usize, false => bool, true => bool) -> Pointer);
        let condition = call!(c"build_implied_join_equality"(planner => Pointer, NOT_EQUAL => u32,
            0 => u32, column => Pointer, constant => Pointer, relids => Pointer, 0 => usize,
            0 => usize) -> Pointer);
        let conditions = scan.byte_add(conditions_at).cast::<Pointer>();
        *conditions = call!(c"lappend"(*conditions => Pointer, condition => Pointer) -> Pointer);
    }
}

/// # Safety
/// Postgres leaves by `longjmp`.
pub unsafe fn deny(message: &CStr) {
    const ERROR: c_int = 21;
    // SAFETY: as for this function.
    unsafe { raise(ERROR, super::extensions::INSUFFICIENT_PRIVILEGE, message) };
}
