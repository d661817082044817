//! Pins the layout of every message in two files, which `SILT_REWRITE=1` regenerates.
//!
//! - `compact.txt` may change only together with [`Versions::SUPPORTED`], once that is released.
//! - `tagged.txt` may gain calls, variants, and fields that are optional or have a default.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::de::DeserializeOwned;
use serde_reflection::{
    ContainerFormat, Format, FormatHolder, Named, Registry, Tracer, TracerConfig, VariantFormat,
};
use silt_base::waits::Waits;
use silt_base::{ComputeId, Error, ErrorKind};

use super::{compute, control, gateway, log, pages};
use crate::health::peers::Ping;
use crate::term_port;
use crate::transport::calls::{Call, CallVisitor};
use crate::transport::handover::Ticket;
use crate::transport::{Encoding, Greeting, Sequel, Version, Versions};

/// The tracer finds all variants only of an enum that it is given by itself.
fn trace_nested_enums(tracer: &mut Tracer) {
    macro_rules! trace {
        ($($enum:ty),* $(,)?) => { $(tracer.trace_simple_type::<$enum>().unwrap();)* };
    }
    trace!(
        ErrorKind,
        Sequel,
        std::net::SocketAddr,
        crate::ComputeMode,
        crate::Role,
        crate::drain::Drain,
        crate::health::Check,
        control::ComputeAdvice,
        control::LogAdvice,
        crate::term_port::Holder,
        pages::Moment,
        silt_base::PostgresVersion,
        silt_consensus::dates::Arrival,
        silt_consensus::Action,
        silt_consensus::Backpressure,
        silt_consensus::Intent,
        silt_consensus::Outcome,
        silt_consensus::RecoveryStatus,
        silt_consensus::TimelineState,
        silt_consensus::Trust,
        silt_consensus::enrolment::DiskPast,
    );
}

/// The messages of one encoding, and the types that they are made of.
#[derive(Default)]
struct Listing {
    messages: BTreeSet<String>,
    types: BTreeSet<String>,
}

impl Listing {
    fn add_message<T: DeserializeOwned>(&mut self, title: &str) {
        let (format, registry) = trace::<T>();
        self.messages.insert(format!("{title}: {}", name(&format)));
        self.add_types(&format, &registry);
    }

    fn add_types(&mut self, of: &impl FormatHolder, registry: &Registry) {
        let mut add = |format: &Format| {
            if let Format::TypeName(name) = format
                && self.types.insert(format!("{name}{}", describe(&registry[name])))
            {
                self.add_types(&registry[name], registry);
            }
            Ok(())
        };
        of.visit(&mut add).unwrap();
    }

    fn compare_with(&self, file: &str, heading: &str) {
        let lines = self.messages.iter().chain(&self.types).map(|entry| format!("\n{entry}\n"));
        let actual = format!("{heading}\n{}", String::from_iter(lines));
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/protocol/formats").join(file);
        if std::env::var_os("SILT_REWRITE").is_some() {
            std::fs::write(&path, &actual).unwrap();
        }
        assert!(
            std::fs::read_to_string(&path).unwrap() == actual,
            "{file} has changed. Run this test with SILT_REWRITE=1, and check the diff against the \
             rules at the top of {}",
            file!()
        );
    }
}

fn trace<T: DeserializeOwned>() -> (Format, Registry) {
    let mut tracer = Tracer::new(TracerConfig::default());
    trace_nested_enums(&mut tracer);
    let (mut format, _) = tracer.trace_simple_type::<T>().unwrap();
    format.normalize().unwrap();
    (format, tracer.registry().expect("add these enums to `trace_nested_enums`"))
}

fn name(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(inner) => format!("Option<{}>", name(inner)),
        Format::Seq(inner) => format!("[{}]", name(inner)),
        Format::Map { key, value } => format!("Map<{}, {}>", name(key), name(value)),
        Format::Tuple(parts) => tuple(parts),
        Format::TupleArray { content, size } => format!("[{}; {size}]", name(content)),
        primitive => format!("{primitive:?}").to_lowercase(),
    }
}

fn tuple(parts: &[Format]) -> String {
    format!("({})", Vec::from_iter(parts.iter().map(name)).join(", "))
}

/// One to a line, so that changes to different fields merge.
fn fields(fields: &[Named<Format>], indent: &str) -> String {
    fields.iter().map(|field| format!("\n{indent}{}: {}", field.name, name(&field.value))).collect()
}

fn describe(container: &ContainerFormat) -> String {
    match container {
        ContainerFormat::UnitStruct => String::new(),
        ContainerFormat::NewTypeStruct(inner) => format!("({})", name(inner)),
        ContainerFormat::TupleStruct(parts) => tuple(parts),
        ContainerFormat::Struct(all) => fields(all, "  "),
        ContainerFormat::Enum(all) => variants(all),
    }
}

fn variants(variants: &BTreeMap<u32, Named<VariantFormat>>) -> String {
    let describe = |variant: &Named<VariantFormat>| {
        let content = match &variant.value {
            VariantFormat::Unit | VariantFormat::Variable(_) => String::new(),
            VariantFormat::NewType(inner) => format!("({})", name(inner)),
            VariantFormat::Tuple(parts) => tuple(parts),
            VariantFormat::Struct(all) => fields(all, "      "),
        };
        format!("\n  | {}{content}", variant.name)
    };
    variants.values().map(describe).collect()
}

#[derive(Default)]
struct Listings {
    protocol: &'static str,
    compact: Listing,
    tagged: Listing,
}

impl Listings {
    fn of(&mut self, protocol: &'static str) -> &mut Self {
        self.protocol = protocol;
        self
    }
}

impl CallVisitor for Listings {
    fn visit<C: Call>(&mut self) {
        let listing = match C::ENCODING {
            Encoding::Compact => &mut self.compact,
            Encoding::Tagged => &mut self.tagged,
        };
        let ((call, in_call), (answer, in_answer)) = (trace::<C>(), trace::<C::Answer>());
        let arguments = &in_call[&name(&call)];
        let title = format!("{}.{} -> {}", self.protocol, C::NAME, name(&answer));
        listing.messages.insert(title + &describe(arguments));
        listing.add_types(arguments, &in_call);
        listing.add_types(&answer, &in_answer);
    }
}

#[test]
fn messages_keep_their_layout() {
    let mut all = Listings::default();
    compute::visit_calls(all.of("compute"));
    control::visit_calls(all.of("control"));
    gateway::visit_calls(all.of("gateway"));
    log::visit_calls(all.of("log"));
    pages::visit_calls(all.of("pages"));
    all.of("node").visit::<Ping>();
    let Listings { mut compact, mut tagged, .. } = all;
    compact.add_message::<Greeting>("greeting");
    compact.add_message::<Version>("greeting's answer");
    compact.add_message::<Waits>("any reply's waits");
    compact.add_message::<Error>("any refusal");
    compact.add_message::<log::Envelope>("writer's request");
    compact.add_message::<silt_consensus::Reply>("writer's reply");
    compact.add_message::<ComputeId>("session's compute");
    compact.add_message::<Option<Ticket>>("session's answer");
    compact.add_message::<term_port::Scope>("term port's scope");
    compact.add_message::<term_port::Head>("term port's question");
    compact.add_message::<term_port::Answer>("term port's answer");
    tagged.add_message::<term_port::Pass>("forwarder's pass");
    tagged.add_message::<compute::SessionRequest>("session's request");
    tagged.add_message::<Option<compute::Admission>>("forwarded session's admission");
    tagged.add_message::<crate::Principal>("compute's token");

    let newest = Versions::SUPPORTED.newest.0;
    compact.compare_with("compact.txt", &format!("Compact messages of protocol version {newest}"));
    tagged.compare_with("tagged.txt", "Tagged messages");
}
