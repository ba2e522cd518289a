//! Bounds on what a file may ask for, set well above a day of the whole fleet.

pub const FILE_BYTES: u64 = 2 << 30;
pub const MESSAGE_BYTES: u64 = 1 << 30;
/// About three years, either side of the start of the run.
pub const SECONDS: f64 = 1e8;
/// The periods with which a node can sleep.
pub const WAKE_EVERY_S: [f64; 2] = [2.0, 60.0];

/// A few lines can ask for any number of things, so each kind has an allowance.
#[derive(Clone, Copy)]
pub struct Allowance {
    what: &'static str,
    most: u64,
    used: u64,
}

pub const MESSAGES: Allowance = Allowance::new("messages", 500_000_000);
pub const RADIOS: Allowance = Allowance::new("radios", 64);
pub const NODES: Allowance = Allowance::new("nodes", 100_000);
pub const FIXES: Allowance = Allowance::new("turns and stops", 10_000_000);
pub const BURSTS: Allowance = Allowance::new("bursts", 10_000_000);
pub const CONTACTS: Allowance = Allowance::new("contacts", 20_000_000);
pub const PAIRS: Allowance = Allowance::new("pairs of nodes", 5_000_000);
pub const ROWS: Allowance = Allowance::new("rows of traffic or faults", 5_000_000);

impl Allowance {
    const fn new(what: &'static str, most: u64) -> Self {
        Self { what, most, used: 0 }
    }

    pub fn spend(&mut self, amount: usize) -> Result<(), String> {
        self.used = self.used.saturating_add(amount as u64);
        if self.used > self.most {
            return Err(format!("this passes the limit of {} {}", self.most, self.what));
        }
        Ok(())
    }
}
