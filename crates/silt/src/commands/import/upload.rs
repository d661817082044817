//! Sends the pieces of an image side by side.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use silt_api::{Client, ImageFrame, ImportPart, PendingImport};
use silt_base::Result;
use silt_postgres::image::{DirectoryImage, ImagePart};
use tokio::sync::mpsc;

use super::work_directory::WorkDirectory;
use crate::progress::Progress;

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_AHEAD: usize = 2;

/// Sends those of `pieces` that `import` lacks, `jobs` at a time.
pub async fn upload(
    client: &Client,
    import: &PendingImport,
    pieces: &[DirectoryImage],
    jobs: usize,
    work: &WorkDirectory,
) -> Result<()> {
    let missing = (0..).zip(pieces).filter(|(it, _)| import.pieces.binary_search(it).is_err());
    let total: u64 = pieces.iter().map(DirectoryImage::bytes).sum();
    let mut done = total - missing.clone().map(|(_, piece)| piece.bytes()).sum::<u64>();
    let mut progress = Progress::new("Uploading");
    progress.report(done, total);

    let sends = stream::iter(missing).map(|(number, piece)| async move {
        let body = || {
            let mut reader = piece.another_reader();
            frames(move || reader.next_part())
        };
        client.import_part(import.id, ImportPart::Piece(number), body).await.map(|()| piece.bytes())
    });
    let mut sends = sends.buffer_unordered(jobs);
    while let Some(bytes) = sends.try_next().await? {
        done += bytes;
        progress.report(done, total);
        work.touch()?;
    }
    Ok(())
}

/// A request's body, of the parts that `next` gives. That may block.
pub fn frames(
    next: impl FnMut() -> Result<Option<ImagePart>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>>> {
    let (sender, mut chunks) = mpsc::channel(CHUNKS_AHEAD);
    tokio::task::spawn_blocking(move || {
        if let Err(error) = encode(next, &sender) {
            sender.blocking_send(Err(error)).ok();
        }
    });
    stream::poll_fn(move |waker| chunks.poll_recv(waker))
}

/// Stops quietly when the request has ended, since that has its own error.
fn encode(
    mut next: impl FnMut() -> Result<Option<ImagePart>>,
    sender: &mpsc::Sender<Result<Vec<u8>>>,
) -> Result<()> {
    let mut chunk = Vec::new();
    while let Some(part) = next()? {
        let frame = match part {
            ImagePart::Value(key, value) => ImageFrame::Entry(key, value),
            ImagePart::Stashed(batch, keys) => {
                ImageFrame::Stashed(batch, *keys.start(), *keys.end())
            }
        };
        frame.encode(&mut chunk);
        if chunk.len() >= CHUNK_BYTES {
            let next = Vec::with_capacity(chunk.capacity());
            if sender.blocking_send(Ok(std::mem::replace(&mut chunk, next))).is_err() {
                return Ok(());
            }
        }
    }
    ImageFrame::End.encode(&mut chunk);
    sender.blocking_send(Ok(chunk)).ok();
    Ok(())
}
