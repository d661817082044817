//! Answers the library that is preloaded into Postgres, on one channel for each of its processes.
//!
//! The library may be hostile. Whatever it sends, or leaves unread, costs the host a bounded amount
//! of memory, and can end only its own compute.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::IoSlice;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use silt_base::{Error, Lsn, Result};
use silt_page_cache::View;
use silt_postgres::directory::Snapshot;
use silt_preload_protocol::{
    CacheLevel, MESSAGE_BYTES_MAX, PAGES_PER_READ_MAX, PREFETCHED_PAGES_MAX, ReplyHeader, Request,
    decode, descriptors, encode,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;
use tokio::sync::{Mutex, Semaphore};

use crate::loopbacks::Loopbacks;
use crate::postmaster::MessageSocket;
use crate::storage::Storage;
use crate::termination::Termination;
use crate::wal::Wal;

/// For processes that have no session: parallel and background workers. More wait.
const CHANNELS_MAX: usize = 256;
/// Requests that are long or have a long reply. With the reads' own limit this makes 32 MiB.
const LARGE_REQUESTS_MAX: usize = 64;
/// All other requests fit.
const SHORT_REQUEST_BYTES: usize = 512;
const WAL_READ_BYTES_MAX: u32 = 64 << 10;

pub struct Requests {
    pub loopbacks: Loopbacks,
    storage: Arc<Storage>,
    wal: Arc<Wal>,
    snapshot: Snapshot,
    large: Semaphore,
    /// A listing is as long as the tenant's directory, so there is one at a time.
    listing: Mutex<()>,
    has_started: AtomicBool,
    /// The page caches hold what ancestors wrote after the fork, and a superuser could read any
    /// file that Postgres is given. Without the files, it reads the same cached pages by request.
    shares_caches: bool,
    read_wait_micros: AtomicU64,
    termination: Termination,
}

/// A new channel: the host's end, and the library's.
pub fn channel() -> std::io::Result<(UnixStream, OwnedFd)> {
    let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
    ours.set_nonblocking(true)?;
    Ok((UnixStream::from_std(ours)?, theirs.into()))
}

impl Requests {
    pub fn new(
        storage: Arc<Storage>,
        wal: Arc<Wal>,
        snapshot: Snapshot,
        shares_caches: bool,
        termination: Termination,
    ) -> Self {
        let (large, listing) = (Semaphore::new(LARGE_REQUESTS_MAX), Mutex::default());
        let (loopbacks, has_started, read_wait_micros) = Default::default();
        Self {
            loopbacks,
            storage,
            wal,
            snapshot,
            large,
            listing,
            has_started,
            shares_caches,
            read_wait_micros,
            termination,
        }
    }

    /// How long Postgres's processes have waited for reads, added up.
    pub fn read_wait(&self) -> Duration {
        Duration::from_micros(self.read_wait_micros.load(Relaxed))
    }

    /// Postgres accepts connections, so it can live with a read that fails.
    pub fn note_start(&self) {
        self.has_started.store(true, Relaxed);
    }

    /// Gives a channel to each process that asks on `socket`, and serves it.
    pub async fn open_channels(self: Arc<Self>, socket: MessageSocket) {
        let places = Arc::new(Semaphore::new(CHANNELS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await
            && socket.receive(&mut [0]).await.is_ok()
        {
            let (ours, theirs) = match channel() {
                Ok(ends) => ends,
                Err(error) => {
                    return self.termination.end(Error::from(error).context("open a channel"));
                }
            };
            let _ = socket.send(&[0], &[theirs.as_fd()]).await;
            let requests = self.clone();
            self.termination.spawn(async move {
                requests.serve(ours, drop).await;
                drop(place);
            });
        }
    }

    /// Answers one process until it has gone. `on_cancel_key` is told its session's key.
    pub async fn serve(&self, channel: UnixStream, on_cancel_key: impl Fn(Vec<u8>)) {
        let mut channel = BufReader::with_capacity(SHORT_REQUEST_BYTES, channel);
        let has_caches = &mut false;
        while let Ok(length) = channel.read_u32_le().await {
            if let Err(error) =
                self.answer(&mut channel, length as usize, has_caches, &on_cancel_key).await
            {
                return self.termination.end(error);
            }
        }
    }

    /// An error ends the compute.
    async fn answer(
        &self,
        channel: &mut BufReader<UnixStream>,
        length: usize,
        has_caches: &mut bool,
        on_cancel_key: &impl Fn(Vec<u8>),
    ) -> Result<()> {
        let malformed = || Error::invalid("Postgres's library sent a malformed request");
        let mut place = None;
        if length > SHORT_REQUEST_BYTES {
            place = Some(self.large.acquire().await);
        }
        let mut bytes =
            vec![0; Some(length).filter(|&it| it <= MESSAGE_BYTES_MAX).ok_or_else(malformed)?];
        if channel.read_exact(&mut bytes).await.is_err() {
            return Ok(());
        }
        let (request, channel) = (decode(&bytes).ok_or_else(malformed)?, channel.get_mut());
        let is_read = matches!(
            request,
            Request::OpenCaches
                | Request::ReadPages { .. }
                | Request::ReadEvicted { .. }
                | Request::ReadWal { .. }
        );
        let waiting_since =
            (is_read || matches!(request, Request::ListFiles { .. })).then(Instant::now);
        let _place = match place {
            None if is_read => Some(self.large.acquire().await),
            place => place,
        };
        match request {
            Request::ListFiles { directory, numbers } => {
                let _alone = self.listing.lock().await;
                match self.storage.list_files(&self.snapshot, &directory, numbers).await {
                    Ok(files) => reply(channel, &[&encode(&files)]).await,
                    Err(error) => self.refuse(channel, error).await?,
                }
            }
            Request::OpenCaches if !self.shares_caches => {
                reply(channel, &[&encode(&Some(Vec::<CacheLevel>::new()))]).await;
            }
            // Descriptors that nobody receives count against a limit that all computes share.
            Request::OpenCaches if !*has_caches => {
                let (levels, descriptors) = self.storage.caches().await.map(View::share).unzip();
                *has_caches = levels.is_some();
                reply_with(channel, &encode(&levels), &descriptors.unwrap_or_default()).await?;
            }
            Request::ReadPages { first, count } if count <= PAGES_PER_READ_MAX => {
                let read = |count: usize| self.storage.read_inherited(first, count as u32);
                self.send_pages(channel, all_or_first(count as usize, read).await).await?;
            }
            Request::ReadEvicted { path, blocks }
                if blocks.len() <= PAGES_PER_READ_MAX as usize =>
            {
                let read = |count| self.storage.read_evicted(&path, &blocks[..count]);
                self.send_pages(channel, all_or_first(blocks.len(), read).await).await?;
            }
            Request::Prefetch(keys) => {
                self.storage.prefetch(&keys[..keys.len().min(PREFETCHED_PAGES_MAX as usize)]);
            }
            Request::ReadWal { lsn, length }
                if length <= WAL_READ_BYTES_MAX && lsn < u64::MAX / 2 =>
            {
                reply(channel, &[&self.wal.read(Lsn(lsn), length as usize)]).await;
            }
            Request::RenewLease => {
                self.wal.renew_lease().await?;
                reply(channel, &[]).await;
            }
            Request::ConnectBack { is_local } => {
                let (ours, theirs) = self::channel()?;
                self.loopbacks.add(ours, is_local).await;
                reply_with(channel, &[], &[theirs.as_fd()]).await?;
            }
            Request::CancelKey(key) => on_cancel_key(key),
            Request::Fail(reason) => return Err(Error::damaged(reason.escape_default())),
            Request::OpenCaches
            | Request::ReadPages { .. }
            | Request::ReadEvicted { .. }
            | Request::ReadWal { .. } => {
                return Err(malformed());
            }
        }
        if let Some(since) = waiting_since {
            self.read_wait_micros.fetch_add(since.elapsed().as_micros() as u64, Relaxed);
        }
        Ok(())
    }

    async fn send_pages(
        &self,
        channel: &mut UnixStream,
        pages: Result<Vec<impl AsRef<[u8]>>>,
    ) -> Result<()> {
        match pages {
            Ok(pages) => reply(channel, &Vec::from_iter(pages.iter().map(AsRef::as_ref))).await,
            Err(error) => self.refuse(channel, error).await?,
        }
        Ok(())
    }

    /// A read that storage cannot answer fails its statement, and harms nothing else. During the
    /// start it fails the start, with storage's reason rather than Postgres's.
    async fn refuse(&self, channel: &mut UnixStream, error: Error) -> Result<()> {
        tracing::warn!(%error, "a compute cannot read from storage");
        if !self.has_started.load(Relaxed) {
            return Err(error);
        }
        let _ = channel.write_u32_le(ReplyHeader::FAILED.0).await;
        Ok(())
    }
}

/// A process that has gone is noticed at the next read.
async fn reply(channel: &mut UnixStream, body: &[&[u8]]) {
    let header = (body.iter().map(|part| part.len()).sum::<usize>() as u32).to_le_bytes();
    let parts = std::iter::once(&header[..]).chain(body.iter().copied());
    let mut parts = Vec::from_iter(parts.map(IoSlice::new));
    let mut unsent = &mut parts[..];
    while !unsent.is_empty()
        && let Ok(sent @ 1..) = channel.write_vectored(unsent).await
    {
        IoSlice::advance_slices(&mut unsent, sent);
    }
}

/// The descriptors go with the header's first byte.
async fn reply_with(
    channel: &mut UnixStream,
    body: &[u8],
    enclosed: &[BorrowedFd<'_>],
) -> Result<()> {
    let message = [&(body.len() as u32).to_le_bytes(), body].concat();
    let send = || descriptors::send(&*channel, &message, enclosed);
    match channel.async_io(Interest::WRITABLE, send).await {
        Ok(sent) => drop(channel.write_all(&message[sent..]).await),
        Err(error) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {}
        Err(error) => return Err(Error::from(error).context("send Postgres a descriptor")),
    }
    Ok(())
}

/// Postgres waits for the first of `count` pages. The rest are read ahead, so damage in them must
/// not fail its statement.
async fn all_or_first<T, Reading>(count: usize, read: impl Fn(usize) -> Reading) -> Result<T>
where
    Reading: Future<Output = Result<T>>,
{
    match read(count).await {
        Err(error) if count > 1 && error.kind() == silt_base::ErrorKind::Damaged => read(1).await,
        pages => pages,
    }
}
