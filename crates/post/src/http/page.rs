//! The console's files, which are part of the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

/// No inline script runs and nothing is fetched from elsewhere, whatever a message says.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data: blob:; \
                      form-action 'none'; base-uri 'none'; frame-ancestors 'none'";

macro_rules! script {
    ($name:literal) => {
        (concat!("/console/", $name), "text/javascript; charset=utf-8", include_str!(concat!("../../assets/", $name)))
    };
}

pub fn console() -> Router {
    let files = [
        ("/console", "text/html; charset=utf-8", include_str!("../../assets/index.html")),
        ("/console/console.css", "text/css; charset=utf-8", include_str!("../../assets/console.css")),
        script!("main.js"),
        script!("api.js"),
        script!("text.js"),
        script!("sight.js"),
        script!("tick.js"),
        script!("alarm.js"),
        script!("alerts.js"),
        script!("attachment.js"),
        script!("attempts.js"),
        script!("banner.js"),
        script!("dialog.js"),
        script!("fields.js"),
        script!("files.js"),
        script!("groups.js"),
        script!("health.js"),
        script!("hidden.js"),
        script!("signals.js"),
        script!("layers.js"),
        script!("map.js"),
        script!("paint.js"),
        script!("progress.js"),
        script!("chart.js"),
        script!("summary.js"),
        script!("tasks.js"),
        script!("compose.js"),
    ];
    let front_door = Router::new().route("/", get(async || Redirect::temporary("/console")));
    files.into_iter().fold(front_door, |routes, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(path, get(async move || (headers, content)))
    })
}
