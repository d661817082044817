//! Lets a flush inside Postgres's `XLogWrite` give up `WALWriteLock` for a while.
//!
//! `XLogWrite` keeps how far it has written in a variable of its process, `LogwrtResult.Write`. After
//! the flush it copies that to shared memory, as both written and flushed. Another process may have
//! got further by then, and the shared LSNs must never go back: the buffers behind them are reused.
//! So the variable is raised to the shared LSN first.

use std::ffi::{c_int, c_void};
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::{LOCK_BYTES, function, symbol};

/// Its place in `MainLWLockArray`, from `lwlocknames.txt`.
const WAL_WRITE_LOCK: usize = 8;
/// `LW_EXCLUSIVE`.
const EXCLUSIVE: c_int = 0;

/// This process's call of `XLogWrite`, which holds the lock and is flushing.
pub struct WalWrite {
    symbols: &'static Symbols,
    written_lsn: *mut u64,
}

struct Symbols {
    locks: usize,
    is_held: extern "C" fn(*const u8) -> bool,
    acquire: extern "C" fn(*const u8, c_int) -> bool,
    release: extern "C" fn(*const u8),
    /// Returns the shared LSN, and also stores it in `LogwrtResult.Write`.
    load_written_lsn: extern "C" fn() -> u64,
}

impl WalWrite {
    /// `address` remembers where `LogwrtResult.Write` is, which is the same in all of a postmaster's
    /// children. Until that is known, the variable must hold a value in `expected`.
    pub fn current(address: &AtomicU64, expected: RangeInclusive<u64>) -> Option<Self> {
        let symbols = Symbols::get().filter(|it| (it.is_held)(it.lock()))?;
        if address.load(Relaxed) == 0 {
            address.store(symbols.find_written_lsn(expected)? as u64, Relaxed);
        }
        Some(Self { symbols, written_lsn: address.load(Relaxed) as *mut u64 })
    }

    /// What Postgres will call flushed when the flush returns.
    pub fn lsn(&self) -> u64 {
        // SAFETY: it is a static variable of this type, and Postgres has one thread.
        unsafe { self.written_lsn.read_volatile() }
    }

    /// Runs `wait` without the lock. Returns [`Self::lsn`], which then includes others' writes.
    pub fn unlocked(&self, wait: impl FnOnce()) -> u64 {
        let (own, lock) = (self.lsn(), self.symbols.lock());
        (self.symbols.release)(lock);
        wait();
        (self.symbols.acquire)(lock, EXCLUSIVE);
        let shared = (self.symbols.load_written_lsn)();
        // SAFETY: as in `lsn`. `XLogWrite` reads it again after the flush, since for all that its
        // compiler knows, a function of libc's may call `GetXLogWriteRecPtr`.
        unsafe { self.written_lsn.write_volatile(own.max(shared)) };
        self.lsn()
    }
}

impl Symbols {
    fn get() -> Option<&'static Self> {
        static SYMBOLS: OnceLock<Option<Symbols>> = OnceLock::new();
        // SAFETY: these are their types in `lwlock.h` and `xlog.h`. `XLogWrite` runs in a critical
        // section, where none of them leaves by `longjmp`.
        let find = || unsafe {
            Some(Self {
                locks: symbol(c"MainLWLockArray")? as usize,
                is_held: function(c"LWLockHeldByMe")?,
                acquire: function(c"LWLockAcquire")?,
                release: function(c"LWLockRelease")?,
                load_written_lsn: function(c"GetXLogWriteRecPtr")?,
            })
        };
        SYMBOLS.get_or_init(find).as_ref()
    }

    fn lock(&self) -> *const u8 {
        // SAFETY: `MainLWLockArray` is a pointer.
        unsafe { (self.locks as *const *const u8).read() }.wrapping_add(WAL_WRITE_LOCK * LOCK_BYTES)
    }

    /// The variable has no symbol. It is the one that `GetXLogWriteRecPtr` takes back from an LSN in
    /// `expected` to the shared one, which this undoes. A flush with no write of its own finds none.
    fn find_written_lsn(&self, expected: RangeInclusive<u64>) -> Option<*mut u64> {
        const WORD: usize = size_of::<u64>();
        let words = static_variables().into_iter().flat_map(|addresses| {
            (addresses.start.div_ceil(WORD)..addresses.end / WORD).map(|it| (it * WORD) as *mut u64)
        });
        // SAFETY: the words are aligned and mapped, Postgres has one thread, and the only one that
        // is written gets back the value that it had.
        unsafe {
            let values = words.map(|word| (word, word.read_volatile()));
            let candidates = Vec::from_iter(values.filter(|(_, value)| expected.contains(value)));
            let shared = (self.load_written_lsn)();
            let went_back =
                |&(word, own): &(*mut u64, u64)| own > shared && word.read_volatile() == shared;
            let (word, own) = candidates.into_iter().find(went_back)?;
            word.write_volatile(own);
            Some(word)
        }
    }
}

/// The addresses of the program's writable segments.
fn static_variables() -> Vec<Range<usize>> {
    unsafe extern "C" fn visit(
        object: *mut libc::dl_phdr_info,
        _: usize,
        to: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader describes a loaded object, and `to` is the list below.
        let (object, segments) = unsafe { (&*object, &mut *to.cast::<Vec<Range<usize>>>()) };
        // SAFETY: it has this many headers.
        let all = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        for it in all.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W != 0)
        {
            let start = (object.dlpi_addr + it.p_vaddr) as usize;
            segments.push(start..start + it.p_memsz as usize);
        }
        // The program comes first, and this ends the walk.
        1
    }
    let mut segments: Vec<Range<usize>> = Vec::new();
    // SAFETY: `visit` takes the list for what it is.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut segments).cast()) };
    segments
}
