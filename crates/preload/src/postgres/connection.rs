//! Makes Postgres describe the connection between the client and its gateway.
//!
//! Postgres reads plain text, from a socket that may be a relay's, and checks no password. It would
//! call OpenSSL if its own flag for TLS were set, so each place that reports on TLS is told instead.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Once, OnceLock};

use silt_preload_protocol::{Connection, Encryption};

use super::builtins::{self, Body};
use super::extensions::Callee;
use super::{function, major, variable};

/// `inet_server_addr` and `inet_server_port`, in `pg_proc.dat`.
const SERVER_ADDRESS: u32 = 2198;
const SERVER_PORT: u32 = 2199;
/// The functions of the extension `sslinfo` that concern more than a client's certificate.
const SSLINFO: [(&CStr, Body); 3] =
    [(c"ssl_is_used", ssl_is_used), (c"ssl_version", ssl_version), (c"ssl_cipher", ssl_cipher)];
/// `NAMEDATALEN`.
const NAME_BYTES: usize = 64;

/// Set only in a client's backend.
static CONNECTION: OnceLock<Connection> = OnceLock::new();
static IS_STATUS_DUE: AtomicBool = AtomicBool::new(false);

/// How `PgBackendStatus` begins, in `backend_status.h`.
#[repr(C)]
struct Status {
    _earlier: [u8; 200],
    has_tls: AtomicBool,
    /// Null if Postgres was built without TLS.
    tls: *mut TlsStatus,
}

/// How `PgBackendSSLStatus` begins.
#[repr(C)]
struct TlsStatus {
    bits: c_int,
    version: [u8; NAME_BYTES],
    cipher: [u8; NAME_BYTES],
}

/// `ClientConnectionInfo` in `libpq-be.h`, from which Postgres 16 and later take `system_user`.
#[repr(C)]
struct Authentication {
    identity: *const c_char,
    method: c_int,
}

/// Records that the gateway has authenticated `role` on `connection`.
///
/// # Safety
/// Only inside the authentication hook, with the name that Postgres has given it.
pub unsafe fn describe(role: &CStr, connection: Connection) {
    /// `uaSCRAM` in `hba.h`, and `PGC_SIGHUP` and `PGC_S_OVERRIDE` in `guc.h`.
    const SCRAM: c_int = 6;
    const AT_RELOAD: c_int = 2;
    const OVERRIDE: c_int = 10;
    type Text = *const c_char;
    let has_tls = CONNECTION.get_or_init(|| connection).encryption.is_some();
    // SAFETY: these are their types in those files. The name lasts as long as the backend.
    unsafe {
        if major() >= 16 {
            let proven = Authentication { identity: role.as_ptr(), method: SCRAM };
            variable::<Authentication>(c"MyClientConnectionInfo").write(proven);
        }
        if has_tls && !(*status()).tls.is_null() {
            let (name, value) = (c"ssl".as_ptr(), c"on".as_ptr());
            call!(c"SetConfigOption"(name => Text, value => Text, AT_RELOAD => c_int, OVERRIDE => c_int) -> ());
            IS_STATUS_DUE.store(true, Relaxed);
        }
    }
}

/// Fills in this backend's row of `pg_stat_ssl`, once. Postgres clears it after the authentication,
/// so this is for the end of the login's transaction, which precedes any trigger or request.
pub fn fill_in_status() {
    let Some(Encryption { version, cipher, bits }) =
        IS_STATUS_DUE.swap(false, Relaxed).then(encryption).flatten()
    else {
        return;
    };
    let name = |text: &str| {
        let (mut name, length) = ([0; NAME_BYTES], text.len().min(NAME_BYTES - 1));
        name[..length].copy_from_slice(&text.as_bytes()[..length]);
        name
    };
    let tls = TlsStatus { bits: (*bits).into(), version: name(version), cipher: name(cipher) };
    // SAFETY: only this process writes its row, and others read the details only after the flag.
    unsafe {
        (*status()).tls.write(tls);
        (*status()).has_tls.store(true, Release);
    }
}

/// For when Postgres sets up a call of the function with this OID. The socket's own address is no
/// answer if it is a relay's.
pub fn before_call(id: u32) {
    static REPLACED: Once = Once::new();
    if matches!(id, SERVER_ADDRESS | SERVER_PORT) && server().is_some() {
        // SAFETY: they return an `inet` and an integer.
        REPLACED.call_once(|| unsafe {
            builtins::replace(SERVER_ADDRESS, server_address);
            builtins::replace(SERVER_PORT, server_port);
        });
    }
}

/// Whether Postgres must call [`redirect_sslinfo`] before each use of the function with this OID.
///
/// # Safety
/// Only in a transaction. Postgres may leave by `longjmp`.
pub unsafe fn may_be_of_sslinfo(id: u32) -> bool {
    // SAFETY: as for this function.
    unsafe { namesake_in_sslinfo(id).is_some() }
}

/// # Safety
/// As for [`may_be_of_sslinfo`], and `callee` is the one that Postgres is about to call.
pub unsafe fn redirect_sslinfo(callee: *mut Callee) {
    // SAFETY: as for this function. A tenant's function of that name is no C function of that name.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        if let Some((name, body)) = namesake_in_sslinfo((*callee).id)
            && libc::dladdr((*callee).body as *const c_void, &raw mut found) != 0
            && !found.dli_sname.is_null()
            && CStr::from_ptr(found.dli_sname) == name
        {
            (*callee).body = body;
        }
    }
}

/// `None` also without TLS, since `sslinfo` is right then.
///
/// # Safety
/// As for [`may_be_of_sslinfo`].
unsafe fn namesake_in_sslinfo(id: u32) -> Option<(&'static CStr, Body)> {
    encryption()?;
    // SAFETY: these are their types in `lsyscache.h` and `palloc.h`.
    unsafe {
        let name =
            Some(call!(c"get_func_name"(id => u32) -> *mut c_char)).filter(|it| !it.is_null())?;
        let found = SSLINFO.into_iter().find(|(it, _)| *it == CStr::from_ptr(name));
        call!(c"pfree"(name => *mut c_char) -> ());
        found
    }
}

fn status() -> *mut Status {
    // SAFETY: this is its type in `backend_status.h`. Postgres sets it before it authenticates.
    unsafe { variable::<*mut Status>(c"MyBEEntry").read() }
}

fn encryption() -> Option<&'static Encryption> {
    CONNECTION.get()?.encryption.as_ref()
}

fn server() -> Option<SocketAddr> {
    CONNECTION.get()?.server_address
}

extern "C" fn server_address(_: *mut c_void) -> usize {
    static TEXT: OnceLock<CString> = OnceLock::new();
    let address = || server().expect("it stands in only then").ip().to_string();
    let text = TEXT.get_or_init(|| CString::new(address()).expect("it has no zero")).as_ptr();
    // SAFETY: these are their types in `fmgr.h`, and `inet_in` takes a C string.
    unsafe {
        let parse = function::<Body>(c"inet_in").expect("Postgres exports it");
        call!(c"DirectFunctionCall1Coll"(parse => Body, 0 => u32, text => *const c_char) -> usize)
    }
}

extern "C" fn server_port(_: *mut c_void) -> usize {
    server().expect("it stands in only then").port().into()
}

extern "C" fn ssl_is_used(_: *mut c_void) -> usize {
    encryption().is_some().into()
}

extern "C" fn ssl_version(_: *mut c_void) -> usize {
    sql_text(&encryption().expect("it stands in only then").version)
}

extern "C" fn ssl_cipher(_: *mut c_void) -> usize {
    sql_text(&encryption().expect("it stands in only then").cipher)
}

fn sql_text(text: &str) -> usize {
    let (bytes, length) = (text.as_ptr(), text.len() as c_int);
    // SAFETY: this is its type in `builtins.h`, and it copies the bytes.
    unsafe { call!(c"cstring_to_text_with_len"(bytes => *const u8, length => c_int) -> usize) }
}
