//! How much of each segment is still needed, and which segments are best to retire.

use super::entry::{Address, MAX_TOMBSTONE_BYTES, Tombstone};

/// More than the marks and the tombstone that retiring a segment adds, so that compaction always ends.
const MIN_GAIN_BYTES: u64 = 192;

#[derive(Debug)]
struct Segment {
    number: u64,
    bytes: u64,
    live_bytes: u64,
    /// The tombstones here for records in other segments. Each must stay in the log for as long as its record does.
    tombstones: Vec<Tombstone>,
}

impl Segment {
    /// What has to be written again before this segment can go.
    fn cost_bytes(&self) -> u64 {
        self.live_bytes + self.tombstones.len() as u64 * MAX_TOMBSTONE_BYTES
    }

    fn gain_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.cost_bytes())
    }
}

/// What one commit may do towards compaction.
#[derive(Clone, Copy, Debug)]
pub struct Goal {
    /// Stop copying once no more garbage than this is left.
    pub garbage_bytes: u64,
    /// Copy no more than this, unless the first segment alone needs it, as it may after the cap was lowered.
    pub copy_bytes: u64,
    /// Copy no more than this in any case.
    pub disk_bytes: u64,
    /// A smaller segment is judged as if it were this large.
    pub floor_bytes: u64,
    /// Those with lower numbers go whatever they gain.
    pub renew_below: u64,
    /// The segment that is being appended to.
    pub head: u64,
}

/// The segments as they will be once the commit in flight has ended, in order of number.
#[derive(Debug, Default)]
pub struct Segments {
    segments: Vec<Segment>,
    total_bytes: u64,
    live_bytes: u64,
}

impl Segments {
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    pub fn garbage_bytes(&self) -> u64 {
        self.total_bytes - self.live_bytes
    }

    pub fn largest_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).max().unwrap_or(0)
    }

    pub fn has_any_below(&self, number: u64) -> bool {
        self.segments.first().is_some_and(|segment| segment.number < number)
    }

    pub fn contains(&self, number: u64) -> bool {
        self.position(number).is_some()
    }

    /// Adds bytes to the last segment, or starts a later one.
    pub fn grow(&mut self, number: u64, bytes: u64) {
        self.total_bytes += bytes;
        match self.segments.last_mut() {
            Some(last) if last.number == number => last.bytes += bytes,
            _ => self.segments.push(Segment { number, bytes, live_bytes: 0, tombstones: Vec::new() }),
        }
    }

    pub fn add_live(&mut self, address: Address, bytes: u64) {
        self.live_bytes += bytes;
        self.holder(address).live_bytes += bytes;
    }

    pub fn remove_live(&mut self, address: Address, bytes: u64) {
        self.live_bytes -= bytes;
        self.holder(address).live_bytes -= bytes;
    }

    /// Notes that the entry at `address` holds this tombstone.
    pub fn add_tombstone(&mut self, address: Address, tombstone: Tombstone) {
        let target = tombstone.start.segment();
        if target != address.segment() && self.contains(target) {
            push_tombstone(&mut self.holder(address).tombstones, tombstone);
        }
    }

    /// The segments to retire in the next commit, in order: all that cost nothing, then the emptiest until the goal is met.
    pub fn choose(&self, goal: Goal) -> Vec<u64> {
        let is_free = |segment: &Segment| segment.cost_bytes() == 0 && segment.number != goal.head;
        let free = self.segments.iter().filter(|segment| is_free(segment));
        let mut garbage = self.garbage_bytes() - free.clone().map(|segment| segment.bytes).sum::<u64>();
        let mut chosen: Vec<u64> = free.map(|segment| segment.number).collect();
        if garbage <= goal.garbage_bytes && !self.has_any_below(goal.renew_below) {
            return chosen;
        }

        let is_old = |segment: &Segment| segment.number < goal.renew_below;
        let is_worthwhile =
            |segment: &&Segment| !is_free(segment) && (is_old(segment) || segment.gain_bytes() >= MIN_GAIN_BYTES);
        let mut candidates: Vec<&Segment> = self.segments.iter().filter(is_worthwhile).collect();
        candidates.sort_by_key(|segment| (segment.bytes.max(goal.floor_bytes) << 16) / segment.gain_bytes().max(1));
        let mut copied = 0;
        for segment in candidates {
            let limit = if copied == 0 { goal.disk_bytes } else { goal.disk_bytes.min(goal.copy_bytes) };
            if garbage <= goal.garbage_bytes && !is_old(segment) {
                continue;
            }
            if copied + segment.cost_bytes() > limit {
                break;
            }
            copied += segment.cost_bytes();
            garbage -= segment.gain_bytes();
            chosen.push(segment.number);
        }
        chosen.sort_unstable();
        chosen
    }

    pub fn has_live_records(&self, number: u64) -> bool {
        self.position(number).is_some_and(|position| self.segments[position].live_bytes > 0)
    }

    /// The tombstones that must be written again if these segments go.
    pub fn tombstones_in<'a>(&'a self, numbers: &'a [u64]) -> impl Iterator<Item = Tombstone> + 'a {
        let positions = numbers.iter().filter_map(|&number| self.position(number));
        positions.flat_map(|position| self.segments[position].tombstones.iter().cloned())
    }

    /// Forgets these segments, given in order, and the tombstones for their records.
    pub fn retire(&mut self, numbers: &[u64]) {
        if numbers.is_empty() {
            return;
        }
        let is_retired = |number| numbers.binary_search(&number).is_ok();
        for retired in self.segments.extract_if(.., |segment| is_retired(segment.number)) {
            self.total_bytes -= retired.bytes;
            self.live_bytes -= retired.live_bytes;
        }
        for segment in &mut self.segments {
            segment.tombstones.retain(|tombstone| !is_retired(tombstone.start.segment()));
            segment.tombstones.shrink_to(segment.tombstones.len() * 2);
        }
    }

    fn position(&self, number: u64) -> Option<usize> {
        self.segments.binary_search_by_key(&number, |segment| segment.number).ok()
    }

    fn holder(&mut self, address: Address) -> &mut Segment {
        let position = self.position(address.segment()).expect("a segment outlives its live entries");
        &mut self.segments[position]
    }
}

/// Appends a tombstone, or extends the last one. Records mostly leave in the order they came, so most extend.
pub fn push_tombstone(tombstones: &mut Vec<Tombstone>, tombstone: Tombstone) {
    match tombstones.last_mut() {
        Some(last) if last.end == tombstone.start => last.end = tombstone.end,
        _ => tombstones.push(tombstone),
    }
}

/// Sorts tombstones, and joins those that touch or overlap.
pub fn merge_tombstones(tombstones: &mut Vec<Tombstone>) {
    tombstones.sort_unstable_by_key(|tombstone| tombstone.start);
    tombstones.dedup_by(|next, kept| {
        let joins = next.start <= kept.end;
        if joins {
            kept.end = kept.end.max(next.end);
        }
        joins
    });
}
