//! Runs random steps against the store and against a plain list, and compares them.

use std::collections::VecDeque;

use embermesh_store::{Commit, Failed, LogStore, RECORD_OVERHEAD, RecordId, SimDisk, Store};
use proptest::prelude::*;

use crate::{SMALL_CAP, open, record};

#[derive(Clone, Debug)]
pub enum Step {
    Put {
        count: usize,
        length: usize,
    },
    RemoveOldest {
        count: usize,
    },
    RemoveEvery {
        stride: usize,
    },
    Rewrite {
        which: usize,
    },
    Begin,
    End,
    Settle,
    /// A kill: what was written stays, synced or not.
    Restart,
}

pub fn steps(most: usize) -> impl Strategy<Value = Vec<Step>> {
    let put = |(count, length)| Step::Put { count, length };
    let step = prop_oneof![
        6 => (1..4_usize, Just(350)).prop_map(put),
        3 => (1..60_usize, prop_oneof![Just(350), Just(2048), 0..10_500_usize]).prop_map(put),
        1 => (1..5000_usize, 0..12_usize).prop_map(put),
        4 => prop_oneof![4 => 1..40_usize, 1 => 1..5000_usize].prop_map(|count| Step::RemoveOldest { count }),
        2 => (2..12_usize).prop_map(|stride| Step::RemoveEvery { stride }),
        2 => any::<usize>().prop_map(|which| Step::Rewrite { which }),
        6 => Just(Step::Begin),
        3 => Just(Step::End),
        2 => Just(Step::Settle),
        1 => Just(Step::Restart),
    ];
    prop::collection::vec(step, 1..most)
}

pub fn caps() -> impl Strategy<Value = u64> {
    prop_oneof![2 => Just(embermesh_store::MIN_CAP_BYTES), 2 => Just(SMALL_CAP), 1 => SMALL_CAP..2_000_000, 1 => Just(4_000_000)]
}

type State = Vec<Vec<u8>>;

pub struct Model {
    pub disk: SimDisk,
    cap_bytes: u64,
    store: LogStore,
    live: VecDeque<(RecordId, Vec<u8>)>,
    serial: u64,
    in_flight: Option<Commit>,
    /// What a crash may leave: the last commit that ended, then the one in flight.
    allowed: Vec<State>,
    /// Writes that power cuts have lost or torn.
    tears: u64,
}

impl Model {
    pub fn new(cap_bytes: u64) -> Self {
        let disk = SimDisk::new();
        disk.use_real_pages();
        let store = open(&disk, cap_bytes);
        Self {
            disk,
            cap_bytes,
            store,
            live: VecDeque::new(),
            serial: 0,
            in_flight: None,
            allowed: vec![Vec::new()],
            tears: 0,
        }
    }

    /// Stops at the first injected fault.
    pub fn run(&mut self, steps: &[Step]) -> Result<(), Failed> {
        steps.iter().try_for_each(|step| self.step(step))
    }

    pub fn step(&mut self, step: &Step) -> Result<(), Failed> {
        match *step {
            Step::Put { count, length } => (0..count).for_each(|_| self.put(length)),
            Step::RemoveOldest { count } => (0..count).for_each(|_| self.remove(0)),
            Step::RemoveEvery { stride } => (0..self.live.len()).step_by(stride).rev().for_each(|at| self.remove(at)),
            Step::Rewrite { which } => {
                self.put(40);
                self.remove(which % self.live.len().max(1));
            }
            Step::Begin => self.begin()?,
            Step::End => self.end()?,
            Step::Settle => self.settle()?,
            Step::Restart => assert!(self.reopen()?, "a restart found a state that was never committed"),
        }
        assert!(self.disk.stats().peak_size_bytes <= self.cap_bytes, "the files passed the cap");
        let used: u64 = self.live.iter().map(|(_, record)| record.len() as u64 + RECORD_OVERHEAD).sum();
        assert_eq!(self.store.used_bytes(), used);
        assert!(self.is_undamaged());
        Ok(())
    }

    /// Opens the disk again, and says whether it holds a state that the promises allow.
    pub fn reopen(&mut self) -> Result<bool, Failed> {
        self.in_flight = None;
        self.store = LogStore::open(self.disk.clone(), self.cap_bytes).map_err(std::io::Error::other)?;
        self.live.clear();
        self.store.scan(&mut |id, record| self.live.push_back((id, record.to_vec())));
        let is_allowed = self.allowed.contains(&self.state()) && self.is_undamaged();
        self.allowed = vec![self.state()];
        Ok(is_allowed)
    }

    pub fn power_loss(&mut self, seed: u64) {
        self.tears += self.disk.power_loss(seed).lost as u64;
    }

    /// No record is ever lost. A tear can leave an entry one bit from what was written, which is a repair like any other.
    fn is_undamaged(&self) -> bool {
        let repaired = self.store.repaired_records();
        self.store.damaged_records() == repaired && repaired <= self.tears
    }

    fn state(&self) -> State {
        let mut state: State = self.live.iter().map(|(_, record)| record.clone()).collect();
        state.sort();
        state
    }

    fn put(&mut self, length: usize) {
        self.serial += 1;
        let record = record(self.serial, length);
        let fits = length as u64 + RECORD_OVERHEAD <= self.store.free_bytes();
        let id = self.store.put(&record);
        assert_eq!(id.is_ok(), fits);
        self.live.extend(id.map(|id| (id, record)));
    }

    fn remove(&mut self, position: usize) {
        let Some((id, record)) = self.live.remove(position) else { return };
        let mut found = vec![1, 2, 3];
        assert_eq!(self.store.get(id, &mut found), Ok(()));
        assert_eq!(found, record);
        self.store.remove(id);
    }

    fn begin(&mut self) -> Result<(), Failed> {
        self.end()?;
        self.allowed.push(self.state());
        self.in_flight = Some(self.store.begin_commit());
        Ok(())
    }

    fn end(&mut self) -> Result<(), Failed> {
        if let Some(commit) = self.in_flight.take() {
            self.store.end_commit(commit.run())?;
            self.allowed.remove(0);
        }
        Ok(())
    }

    fn settle(&mut self) -> Result<(), Failed> {
        for _ in 0..1000 {
            self.begin()?;
            self.end()?;
            if !self.store.wants_commit() {
                let store = &self.store;
                assert_eq!(store.free_bytes(), store.capacity_bytes() - store.used_bytes(), "space did not come back");
                return Ok(());
            }
        }
        panic!("the store never stops asking for commits");
    }
}

proptest! {
    #![proptest_config(crate::cases(256))]

    #[test]
    fn the_store_behaves_like_a_list_and_stays_under_its_cap(cap in caps(), steps in steps(300)) {
        let mut model = Model::new(cap);
        model.run(&steps).unwrap();
        model.run(&[Step::Settle, Step::Restart]).unwrap();
    }
}
