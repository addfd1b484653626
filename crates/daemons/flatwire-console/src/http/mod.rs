//! The HTTP interface. Every route is a `GET`.

mod flows;
mod history;
mod login;
mod views;

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, HOST, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::uri::Authority;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;

pub(crate) use self::login::Logins;
use crate::collector::Context;
use crate::store::SharedStore;
use crate::{Overlay, metrics};

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// Path, content type and content.
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../assets/index.html")),
    ("/console.css", "text/css; charset=utf-8", include_str!("../../assets/console.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../../assets/icon.svg")),
    ("/alerts.js", JAVASCRIPT, include_str!("../../assets/alerts.js")),
    ("/circuits.js", JAVASCRIPT, include_str!("../../assets/circuits.js")),
    ("/details.js", JAVASCRIPT, include_str!("../../assets/details.js")),
    ("/elements.js", JAVASCRIPT, include_str!("../../assets/elements.js")),
    ("/flows.js", JAVASCRIPT, include_str!("../../assets/flows.js")),
    ("/layout.js", JAVASCRIPT, include_str!("../../assets/layout.js")),
    ("/lists.js", JAVASCRIPT, include_str!("../../assets/lists.js")),
    ("/main.js", JAVASCRIPT, include_str!("../../assets/main.js")),
    ("/map.js", JAVASCRIPT, include_str!("../../assets/map.js")),
    ("/summary.js", JAVASCRIPT, include_str!("../../assets/summary.js")),
];

pub(crate) fn build_router<O: Overlay>(
    context: Arc<Context<O>>,
    allowed_hosts: Vec<String>,
    logins: Option<Arc<Logins<O>>>,
) -> Router {
    let mut router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/api/alarms", get(views::get_alarms))
        .route("/api/topology", get(views::get_topology))
        .route("/api/overview", get(views::get_overview))
        .route("/api/relays/{relay}", get(views::get_relay))
        .with_state(context.store.clone())
        .merge(flows::build_router(context));
    for &(path, content_type, content) in ASSETS {
        router = router.route(path, get(([(CONTENT_TYPE, content_type)], content)));
    }
    if let Some(logins) = logins {
        router = router.layer(from_fn_with_state(logins, login::require_login));
    }
    router.layer(from_fn_with_state(Arc::new(allowed_hosts), guard_request))
}

async fn get_metrics(State(store): State<SharedStore>) -> impl IntoResponse {
    ([(CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::format_metrics(store))
}

/// Refuses unknown host names, which prevents DNS rebinding, and adds the security headers.
async fn guard_request(
    State(allowed_hosts): State<Arc<Vec<String>>>,
    request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(HOST);
    let authority = header.and_then(|value| Authority::try_from(value.as_bytes()).ok());
    // HTTP/2 has the name in the URI instead.
    let authority = authority.or_else(|| request.uri().authority().cloned());
    let host = authority.as_ref().map_or("", Authority::host);
    let mut names = allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
    let is_allowed = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        || names.any(|name| name.eq_ignore_ascii_case(host));
    let headers = [
        (CONTENT_SECURITY_POLICY, "default-src 'self'; base-uri 'none'; frame-ancestors 'none'"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-store"),
    ];
    if is_allowed {
        (headers, next.run(request).await).into_response()
    } else {
        let message = format!("host {host:?} is not listed with --allowed-host");
        (StatusCode::FORBIDDEN, headers, message).into_response()
    }
}
