//! An S3 server that lives as long as one test.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use tokio::runtime::{Builder, Runtime};

use crate::own_loopback;

pub struct S3 {
    root: PathBuf,
    address: SocketAddr,
    /// Kept for [`Self::hang`]. A child that is being started holds a closed socket's port until its `exec`.
    listener: Option<TcpListener>,
    /// Its own, so that the server goes on while the test blocks, and can be stopped whole.
    runtime: Option<Runtime>,
}

impl S3 {
    /// Serves each folder of `root` as a bucket.
    pub fn start(root: &Path) -> Self {
        let listener = TcpListener::bind((own_loopback(), 0)).unwrap();
        let address = listener.local_addr().unwrap();
        let mut s3 = Self { root: root.to_owned(), address, listener: None, runtime: None };
        s3.serve(listener);
        s3
    }

    /// The variables that make a node keep its objects in `bucket`.
    pub fn settings(&self, bucket: &str) -> Vec<(String, String)> {
        let (url, location) = (format!("http://{}", self.address), format!("s3://{bucket}"));
        let client = silt_test_s3::client_settings(&url).into_iter();
        let all = client.chain([("SILT_OBJECT_STORE", location.as_str())]);
        all.map(|(name, value)| (name.to_owned(), value.to_owned())).collect()
    }

    /// Breaks every connection, and refuses new ones until [`Self::resume`].
    pub fn stop(&mut self) {
        self.listener = None;
        if let Some(runtime) = self.runtime.take() {
            // Dropping a runtime waits for it, which the test's own runtime does not allow.
            std::thread::spawn(move || drop(runtime)).join().unwrap();
        }
    }

    /// Like [`Self::stop`], but new connections get no answer for as long as the result is kept.
    pub fn hang(&mut self) -> TcpListener {
        let listener = self.listener.take().unwrap_or_else(|| self.bind());
        self.stop();
        listener.set_nonblocking(false).unwrap();
        listener
    }

    pub fn resume(&mut self) {
        self.serve(self.bind());
    }

    fn bind(&self) -> TcpListener {
        TcpListener::bind(self.address).unwrap()
    }

    fn serve(&mut self, listener: TcpListener) {
        listener.set_nonblocking(true).unwrap();
        self.listener = Some(listener.try_clone().unwrap());
        let root = self.root.clone();
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        runtime.spawn(async move {
            silt_test_s3::serve(listener.try_into().unwrap(), &root).await.unwrap();
        });
        self.runtime = Some(runtime);
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.stop();
    }
}
