//! Memory that all processes of one Postgres share, and the lock that guards it.
//!
//! A process that dies takes the whole compute with it, so the lock needs no recovery.

use std::io;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::thread::futex;

/// A type that consists of atomics, so that zeros and any other bits are a valid value.
///
/// # Safety
/// It must be so.
pub unsafe trait Shared: Sync {}

/// A shared `u32`. It is written under the [`Lock`], and may be read without it.
#[repr(transparent)]
pub struct U32(AtomicU32);

/// A shared `u64`, like [`U32`].
#[repr(transparent)]
pub struct U64(AtomicU64);

macro_rules! shared_number {
    ($name:ident, $number:ty) => {
        // SAFETY: it is one atomic.
        unsafe impl Shared for $name {}

        impl $name {
            pub fn get(&self) -> $number {
                self.0.load(Acquire)
            }

            pub fn set(&self, value: $number) {
                self.0.store(value, Release);
            }

            /// Returns the new value. Not atomic: the caller holds the lock.
            pub fn update(&self, change: impl FnOnce($number) -> $number) -> $number {
                let value = change(self.get());
                self.set(value);
                value
            }
        }
    };
}

shared_number!(U32, u32);
shared_number!(U64, u64);

// SAFETY: it is one atomic.
unsafe impl Shared for Lock {}
// SAFETY: its elements are.
unsafe impl<T: Shared, const N: usize> Shared for [T; N] {}

/// Declares a struct that is [`Shared`], because each of its fields is.
macro_rules! shared_struct {
    ($(#[$doc:meta])* $visible:vis struct $name:ident {
        $($(#[$field_doc:meta])* $field_visible:vis $field:ident: $kind:ty,)*
    }) => {
        $(#[$doc])*
        #[repr(C)]
        $visible struct $name { $($(#[$field_doc])* $field_visible $field: $kind,)* }

        #[allow(unsafe_code)]
        // SAFETY: the bounds say so of every field.
        unsafe impl $crate::scratch::memory::Shared for $name
        where $($kind: $crate::scratch::memory::Shared,)* {}
    };
}

pub(super) use shared_struct;

/// Hands out consecutive parts of a file in memory, mapped for the life of the process.
pub struct BumpAllocator<'a> {
    memory: BorrowedFd<'a>,
    offset: u64,
}

impl<'a> BumpAllocator<'a> {
    pub fn new(memory: BorrowedFd<'a>) -> Self {
        Self { memory, offset: 0 }
    }

    pub fn array<T: Shared>(&mut self, count: usize) -> io::Result<&'static [T]> {
        let length = (count * size_of::<T>()).next_multiple_of(rustix::param::page_size());
        let (offset, access) = (self.offset, ProtFlags::READ | ProtFlags::WRITE);
        self.offset += length as u64;
        assert!(self.offset <= silt_preload_protocol::TABLES_BYTES);
        // SAFETY: a new mapping overlaps nothing. It is never unmapped, and any bits are a `T`.
        unsafe {
            let start = mmap(null_mut(), length, access, MapFlags::SHARED, self.memory, offset)?;
            Ok(std::slice::from_raw_parts(start.cast(), count))
        }
    }

    pub fn one<T: Shared>(&mut self) -> io::Result<&'static T> {
        Ok(&self.array(1)?[0])
    }
}

/// A mutex between processes. It is never held across a system call.
#[repr(transparent)]
pub struct Lock(AtomicU32);

/// Shows that the [`Lock`] is held.
pub struct Guard<'a>(&'a Lock);

const FREE: u32 = 0;
const HELD: u32 = 1;
const HELD_WITH_WAITERS: u32 = 2;
const SPINS_MAX: u32 = 200;

impl Lock {
    pub fn acquire(&self) -> Guard<'_> {
        for _ in 0..SPINS_MAX {
            if self.0.load(Relaxed) == FREE
                && self.0.compare_exchange(FREE, HELD, Acquire, Relaxed).is_ok()
            {
                return Guard(self);
            }
            std::hint::spin_loop();
        }
        while self.0.swap(HELD_WITH_WAITERS, Acquire) != FREE {
            let _ = futex::wait(&self.0, futex::Flags::empty(), HELD_WITH_WAITERS, None);
        }
        Guard(self)
    }
}

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        if self.0.0.swap(FREE, Release) == HELD_WITH_WAITERS {
            let _ = futex::wake(&self.0.0, futex::Flags::empty(), 1);
        }
    }
}
