//! Stretches of time. A list of them is in order, and none touches the next.

/// A start and an end, in seconds.
pub type Span = [f64; 2];

/// Adds a span that starts no earlier than the last, joining the two if they touch.
pub fn extend(spans: &mut Vec<Span>, [start, end]: Span) {
    match spans.last_mut() {
        _ if end <= start => {}
        Some(last) if start <= last[1] => last[1] = last[1].max(end),
        _ => spans.push([start, end]),
    }
}

pub fn merged(mut loose: Vec<Span>) -> Vec<Span> {
    loose.sort_by(|a, b| a[0].total_cmp(&b[0]));
    let mut spans = Vec::new();
    loose.into_iter().for_each(|span| extend(&mut spans, span));
    spans
}

/// The parts of the list that lie within one span.
pub fn clipped(spans: &[Span], [start, end]: Span) -> impl Iterator<Item = Span> + '_ {
    let first = spans.partition_point(|span| span[1] <= start);
    spans[first..].iter().take_while(move |span| span[0] < end).map(move |span| [span[0].max(start), span[1].min(end)])
}

/// Files hold whole milliseconds, which keeps them short and legible.
pub fn to_millisecond(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3 + 0.0
}
