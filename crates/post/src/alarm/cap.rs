//! An alarm in the Common Alerting Protocol, version 1.2.

use super::{Alarm, Cause};
use crate::xml_text;

pub const MEDIA_TYPE: &str = "application/cap+xml; charset=utf-8";

/// CAP has no fractions of a second, and writes UTC in only this way.
fn date(rfc3339: &str) -> String {
    format!("{rfc3339:.19}-00:00")
}

pub fn of(alarm: &Alarm, fleet: &str) -> String {
    let Alarm { id, alert, post, source, .. } = alarm;
    let status = if alarm.cause == Cause::Test { "Test" } else { "Actual" };
    let (category, event, urgency) = match alarm.cause {
        Cause::Alert | Cause::Test => ("Fire", "Field alert", "Immediate"),
        Cause::Rule => ("Fire", "Sensor reading beyond a rule", "Immediate"),
        Cause::Silence => ("Infra", "Silent sensor", "Expected"),
    };
    let (sent, onset) = (date(&alarm.shared_date), date(&alarm.raised_at));
    let (headline, description) = (xml_text(&alarm.summary), xml_text(&alarm.text));
    let place = alarm.name.as_deref().map_or_else(|| format!("Node {source}"), xml_text);
    let circle = alarm.latitude.zip(alarm.longitude).map(|(north, east)| format!("<circle>{north},{east} 0</circle>"));
    // Every post is the same sender, since a recipient knows a repeat by the sender, the identifier and `sent`.
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<alert xmlns=\"urn:oasis:names:tc:emergency:cap:1.2\">\
         <identifier>{id}</identifier><sender>embermesh-{fleet}</sender><sent>{sent}</sent><status>{status}</status>\
         <msgType>Alert</msgType><source>Post {post}</source><scope>Restricted</scope>\
         <restriction>For the agency's own use</restriction><incidents>{alert}</incidents>\
         <info><category>{category}</category><event>{event}</event><urgency>{urgency}</urgency>\
         <severity>Unknown</severity><certainty>Observed</certainty><onset>{onset}</onset>\
         <headline>{headline}</headline><description>{description}</description>\
         <parameter><valueName>node</valueName><value>{source}</value></parameter>\
         <area><areaDesc>{place}</areaDesc>{}</area></info></alert>\n",
        circle.unwrap_or_default()
    )
}
