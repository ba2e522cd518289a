//! The demo's live view: a map of the scene, with what is waiting where, and the news beneath it.

mod map;
mod story;
mod web;

use std::sync::Arc;

use console::{Term, truncate_str};
use embermesh_lab::{Event, Script};

use self::story::Story;
pub use self::web::Console;
use crate::Watcher;

const NEWS_LINES: usize = 4;
const MIN_MAP_ROWS: usize = 6;
const MAX_COLUMNS: usize = 110;
const PLAIN_TOTALS_EVERY_S: f64 = 10.0;

/// Redraws in place on a terminal. Anywhere else it prints the news line by line.
pub struct LiveView {
    script: Arc<Script>,
    story: Story,
    terminal: Term,
    lines_drawn: usize,
    news_printed: usize,
    totals_due_s: f64,
}

impl LiveView {
    pub fn new(script: &Arc<Script>) -> Self {
        let (script, story) = (Arc::clone(script), Story::new(script));
        let terminal = Term::buffered_stdout();
        Self { script, story, terminal, lines_drawn: 0, news_printed: 0, totals_due_s: PLAIN_TOTALS_EVERY_S }
    }

    fn frame(&self, t_s: f64, rows: usize, columns: usize) -> Vec<String> {
        let mut below = vec![map::legend(), String::new(), self.story.totals(t_s)];
        let latest = self.story.news.iter().rev().take(NEWS_LINES).rev().cloned();
        below.extend(latest.chain(std::iter::repeat(String::new())).take(NEWS_LINES));
        // The cursor rests on a row of its own.
        let map_rows = rows.saturating_sub(below.len() + 1);
        let scene = self.script.workload.scene.as_ref().filter(|_| map_rows >= MIN_MAP_ROWS);
        let map = scene.map(|scene| map::draw(scene, &self.script, &self.story, t_s, map_rows, columns));
        map.into_iter().flatten().chain(below).collect()
    }

    fn redraw(&mut self, t_s: f64) -> std::io::Result<()> {
        let (rows, columns) = self.terminal.size();
        let columns = usize::from(columns).saturating_sub(1).min(MAX_COLUMNS);
        let frame = self.frame(t_s, rows.into(), columns);
        self.terminal.clear_last_lines(self.lines_drawn)?;
        self.lines_drawn = frame.len();
        frame.iter().try_for_each(|line| self.terminal.write_line(&truncate_str(line, columns, "")))
    }

    fn print_news(&mut self, t_s: f64) -> std::io::Result<()> {
        self.story.news[self.news_printed..].iter().try_for_each(|line| self.terminal.write_line(line))?;
        self.news_printed = self.story.news.len();
        if t_s >= self.totals_due_s {
            self.totals_due_s += PLAIN_TOTALS_EVERY_S;
            self.terminal.write_line(&self.story.totals(t_s))?;
        }
        Ok(())
    }
}

impl Watcher for LiveView {
    fn show(&mut self, t_s: f64, fresh: &[Event]) {
        let t_s = t_s.max(0.0);
        self.story.advance(t_s, fresh);
        let shown = if self.terminal.is_term() { self.redraw(t_s) } else { self.print_news(t_s) };
        // A view that cannot be written must not end the run.
        shown.and_then(|()| self.terminal.flush()).ok();
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::Class;
    use embermesh_lab::EventKind;
    use embermesh_workload::Workload;

    use super::*;

    #[test]
    fn the_view_shows_the_order_the_jamming_and_the_fire_and_fits_the_terminal() {
        let demo = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/demo.toml");
        let script = Arc::new(Script::new(Workload::load(demo.as_ref()).unwrap()));
        let (msg, task) = (0..).zip(script.workload.messages()).find(|(_, sent)| sent.kind == Class::Task).unwrap();
        let event = |t_s, kind, node, value| Event { t_s, kind, node, msg: Some(msg), value };
        let mut view = LiveView::new(&script);
        let mut text_at = |t_s, events: &[Event]| {
            view.story.advance(t_s, events);
            let frame = view.frame(t_s, 24, 79);
            assert!(frame.len() < 24);
            console::strip_ansi_codes(&frame.join("\n")).into_owned()
        };
        let count = |text: &str, mark| text.matches(mark).count();

        let calm = text_at(1.0, &[]);
        let jammed = text_at(40.0, &[event(39.0, EventKind::Accepted, task.from, 39.0)]);
        assert!(count(&jammed, '░') > count(&calm, '░') + 20, "{jammed}");
        assert!(jammed.contains("tasks 0/1"), "{jammed}");

        let delivered = text_at(46.0, &[event(45.5, EventKind::Delivered, task.to, 3.0)]);
        assert!(delivered.contains("tasks 1/1") && delivered.contains("1 of 24 nodes after 6.50 s"), "{delivered}");

        let (msg, reading) = (0..).zip(script.workload.messages()).find(|(_, it)| it.kind == Class::Reading).unwrap();
        let event = |t_s, kind, node| Event { t_s, kind, node, msg: Some(msg), value: 3.0 };
        let mut events = vec![event(47.0, EventKind::Accepted, reading.from)];
        events.extend(script.posts().iter().map(|&post| event(53.5, EventKind::Delivered, post)));
        let burnt = text_at(56.0, &events);
        assert!(burnt.contains("readings 1/1") && burnt.contains("after 6.50 s and 3 hops"), "{burnt}");
        assert!(burnt.contains("post 2 burns") && count(&burnt, 'X') == count(&calm, 'X') + 1, "{burnt}");
    }
}
