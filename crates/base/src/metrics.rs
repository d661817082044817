//! The process's Prometheus metrics. None carries a tenant or a timeline as a label.

use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

pub use prometheus_client::metrics::counter::Counter;
pub use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::{Metric, Registry};

static REGISTRY: LazyLock<Mutex<Registry>> =
    LazyLock::new(|| Mutex::new(Registry::with_prefix("silt")));

static SOURCES: Mutex<Vec<Weak<dyn Refresh>>> = Mutex::new(Vec::new());

/// Has figures that another process counts, and copies them into metrics when asked.
pub trait Refresh: Send + Sync {
    fn refresh(&self);
}

/// For as long as `source` lives.
pub fn refresh_before_rendering(source: &Arc<impl Refresh + 'static>) {
    let mut sources = SOURCES.lock().unwrap_or_else(PoisonError::into_inner);
    sources.retain(|source| source.strong_count() > 0);
    sources.push(Arc::downgrade(source) as _);
}

/// Adds `metric` to what [`render`] prints. Call it once, from a `LazyLock`.
pub fn register<M: Metric + Clone>(name: &str, help: &str, metric: M) -> M {
    REGISTRY.lock().unwrap_or_else(PoisonError::into_inner).register(name, help, metric.clone());
    metric
}

/// A histogram of seconds, from 50 microseconds to about a minute.
pub fn latency_histogram() -> Histogram {
    Histogram::new(exponential_buckets(50e-6, 2.0, 21))
}

/// Every registered metric in the OpenMetrics text format.
pub fn render() -> String {
    let sources = SOURCES.lock().unwrap_or_else(PoisonError::into_inner).clone();
    sources.iter().filter_map(Weak::upgrade).for_each(|source| source.refresh());
    let mut text = String::new();
    let registry = REGISTRY.lock().unwrap_or_else(PoisonError::into_inner);
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string has room");
    text
}
