//! Marks the plans that draw on no identity column's sequence, since no hook tells of such a draw.
//!
//! The mark is a bit that Postgres does not use, so it lasts through the cache of plans. A plan that
//! lacks it only costs a quorum round.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;

use super::{function, major, variable};

/// Whatever it points to begins with its `NodeTag`.
type Node = *mut c_int;
type Planner = unsafe extern "C" fn(Node, *const c_char, c_int, *mut c_void) -> *mut c_void;
type Visitor = extern "C" fn(Node, *mut c_void) -> bool;
/// The walker of expressions ignores the last argument.
type Walker = extern "C" fn(Node, Visitor, *mut c_void, c_int) -> bool;

/// In `jitFlags`, whose own bits in `jit.h` are the lowest five.
const WITHOUT_IDENTITY: c_int = 1 << 30;

struct Postgres {
    plan: Planner,
    walk_query: Walker,
    walk_expression: Walker,
    /// The tags of `Query` and `NextValueExpr`, which differ between versions.
    query_tag: OnceLock<c_int>,
    draw_tag: c_int,
}

static POSTGRES: OnceLock<Postgres> = OnceLock::new();

/// For the postmaster, whose children inherit the hook.
///
/// # Safety
/// Postgres must have set up its memory contexts.
pub unsafe fn mark_from_now_on() {
    const DRAW: &CStr = c"{NEXTVALUEEXPR :seqid 0 :typeId 0}";
    // SAFETY: these are their types in `planner.h`, `nodeFuncs.h` and `nodes.h`.
    POSTGRES.get_or_init(|| unsafe {
        let [of_query, of_expression] = match major() {
            ..16 => [c"query_tree_walker", c"expression_tree_walker"],
            _ => [c"query_tree_walker_impl", c"expression_tree_walker_impl"],
        };
        let earlier = variable::<Option<Planner>>(c"planner_hook").replace(Some(plan));
        Postgres {
            plan: earlier.or(function(c"standard_planner")).expect("Postgres has a planner"),
            walk_query: function(of_query).expect("Postgres exports it"),
            walk_expression: function(of_expression).expect("Postgres exports it"),
            query_tag: OnceLock::new(),
            draw_tag: call!(c"stringToNode"(DRAW.as_ptr() => *const c_char) -> Node).read(),
        }
    });
}

/// # Safety
/// `query` is the one that Postgres has given the executor's hook.
pub unsafe fn may_draw_an_identity(query: *mut c_void) -> bool {
    /// The place of the plan in `QueryDesc`.
    const PLAN_AT: usize = 8;
    // SAFETY: as for this function.
    let flags = unsafe { flags_of(query.byte_add(PLAN_AT).cast::<*mut c_void>().read()).read() };
    flags & WITHOUT_IDENTITY == 0
}

/// `jitFlags` in `PlannedStmt`, in `plannodes.h`.
fn flags_of(plan: *mut c_void) -> *mut c_int {
    plan.wrapping_byte_add(if major() >= 18 { 32 } else { 24 }).cast()
}

/// Postgres may leave it by `longjmp`, so it has nothing to drop.
unsafe extern "C" fn plan(
    query: Node,
    text: *const c_char,
    options: c_int,
    parameters: *mut c_void,
) -> *mut c_void {
    let postgres = POSTGRES.wait();
    // SAFETY: the rewriter has filled in all defaults, and the planner has not changed `query` yet.
    unsafe {
        postgres.query_tag.get_or_init(|| query.read());
        let has_draw = contains_draw(query, null_mut());
        let plan = (postgres.plan)(query, text, options, parameters);
        if !has_draw {
            *flags_of(plan) |= WITHOUT_IDENTITY;
        }
        plan
    }
}

extern "C" fn contains_draw(node: Node, _: *mut c_void) -> bool {
    let postgres = POSTGRES.wait();
    // SAFETY: the walkers pass only nodes, or null.
    match unsafe { node.as_ref() } {
        None => false,
        Some(tag) if *tag == postgres.draw_tag => true,
        tag if tag == postgres.query_tag.get() => {
            (postgres.walk_query)(node, contains_draw, null_mut(), 0)
        }
        Some(_) => (postgres.walk_expression)(node, contains_draw, null_mut(), 0),
    }
}
