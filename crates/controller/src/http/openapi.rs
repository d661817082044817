//! Completes the OpenAPI document that the handlers give.

use silt_api::{IDEMPOTENCY_KEY, SHOW_UNCONFIRMED};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::request_body::RequestBody;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{
    Components, ContentBuilder, Info, KnownFormat, Object, ObjectBuilder, OpenApi, Ref, RefOr,
    Required, ResponseBuilder, Schema, SchemaFormat, Type,
};

const ON_REPEATS: &str = "Any text. The request is safe to repeat with the same key.";
const ON_UNCONFIRMED: &str = "Without this, a read fails as `unavailable` if it would show a change \
    that cannot be confirmed yet.";

/// Adds what all operations have in common: the token, the headers, and the body of a failure.
pub fn complete(document: &mut OpenApi) {
    document.info = Info::new("Silt", env!("CARGO_PKG_VERSION"));
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", bearer);
    document.security = Some(vec![SecurityRequirement::new("token", [""; 0])]);

    let body = ContentBuilder::new().schema(Some(Ref::from_schema_name("Failure"))).build();
    let failure = ResponseBuilder::new().description("A failure").content("application/json", body);
    let failure = failure.build();
    for path in document.paths.paths.values_mut() {
        let changes = [&mut path.post, &mut path.patch, &mut path.delete].into_iter().flatten();
        let changes = changes.map(|it| (it, header(IDEMPOTENCY_KEY, Type::String, ON_REPEATS)));
        let unconfirmed = header(SHOW_UNCONFIRMED, Type::Boolean, ON_UNCONFIRMED);
        for (operation, header) in changes.chain(path.get.as_mut().map(|it| (it, unconfirmed))) {
            operation.parameters.get_or_insert_default().push(header.into());
            for response in operation.responses.responses.values_mut() {
                if let RefOr::T(response) = response
                    && response.description.is_empty()
                {
                    response.description = "Success".into();
                }
            }
            operation.responses.responses.insert("default".into(), failure.clone().into());
            let Some(RefOr::T(body)) = &mut operation.request_body else { continue };
            if needs_no_field(body, components) == Some(true) {
                body.required = Some(Required::False);
            }
            if let Some(RefOr::T(content)) = body.content.get_mut("application/octet-stream") {
                let bytes = ObjectBuilder::new().schema_type(Type::String);
                let binary = SchemaFormat::KnownFormat(KnownFormat::Binary);
                content.schema = Some(bytes.format(Some(binary)).into());
            }
        }
    }
}

fn header(name: &str, kind: Type, description: &str) -> Parameter {
    let header = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Header);
    header.schema(Some(Object::with_type(kind))).description(Some(description)).build()
}

/// Such a body may be left out. `None` if it is not one of the named JSON objects.
fn needs_no_field(body: &RequestBody, components: &Components) -> Option<bool> {
    let RefOr::T(content) = body.content.get("application/json")? else { return None };
    let RefOr::Ref(named) = content.schema.as_ref()? else { return None };
    match components.schemas.get(named.ref_location.rsplit('/').next()?)? {
        RefOr::T(Schema::Object(object)) => Some(object.required.is_empty()),
        _ => None,
    }
}
