//! Tells a SIGINT that a process has sent from the terminal's Ctrl-C.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

static WAS_SENT: AtomicBool = AtomicBool::new(false);

/// Call this before listening for the signal, since handlers run in the order of their making.
pub fn note_senders() -> std::io::Result<()> {
    let note = |signal: &libc::siginfo_t| {
        WAS_SENT.fetch_or(signal.si_code != libc::SI_KERNEL, SeqCst);
    };
    // SAFETY: the handler only writes an atomic.
    #[allow(unsafe_code)]
    let handler = unsafe { signal_hook_registry::register_sigaction(libc::SIGINT, note) };
    handler.map(drop)
}

/// Whether a process has sent one since the last call.
pub fn take_sent() -> bool {
    WAS_SENT.swap(false, SeqCst)
}
