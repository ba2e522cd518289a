//! The table of a node's flows. It keeps their [`Census`] up to date, and counts the work that is done on them.
//!
//! A flow is counted out of the census when it is lent for a change, and in again when the census is next read. So
//! whoever changes a flow need not know what the census holds.

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Index, RangeBounds};

use embermesh_bundle::{FlowId, MessageId, NodeId, Role};

use super::census::{Census, Count};
use super::{Flow, flows_to};
use crate::invariants::{Broken, require};

const MOST_UNCOUNTED: usize = 1024;

pub struct Flows {
    by_id: BTreeMap<FlowId, Box<Row>>,
    counting: RefCell<Counting>,
    work: Cell<u64>,
}

#[derive(Default)]
struct Row {
    flow: Flow,
    is_counted: Cell<bool>,
}

struct Counting {
    me: (NodeId, Role),
    census: Census,
    uncounted: BTreeSet<FlowId>,
}

impl Counting {
    fn lend<'a>(&mut self, id: FlowId, row: &'a mut Row) -> &'a mut Flow {
        if row.is_counted.take() {
            self.census.count(Count::Out, id, &row.flow, self.me);
            self.uncounted.insert(id);
        }
        &mut row.flow
    }
}

impl Flows {
    pub fn new(me: NodeId, role: Role) -> Self {
        let counting = Counting { me: (me, role), census: Census::default(), uncounted: BTreeSet::new() };
        Self { by_id: BTreeMap::new(), counting: RefCell::new(counting), work: Cell::new(0) }
    }

    /// It costs one visit for each flow that has changed since the last call.
    pub fn census(&self) -> Ref<'_, Census> {
        if !self.counting.borrow().uncounted.is_empty() {
            let Counting { me, census, uncounted } = &mut *self.counting.borrow_mut();
            self.count_work(uncounted.len());
            while let Some(id) = uncounted.pop_first() {
                let row = &self.by_id[&id];
                row.is_counted.set(true);
                census.count(Count::In, id, &row.flow, *me);
            }
        }
        Ref::map(self.counting.borrow(), |counting| &counting.census)
    }

    /// Call it after each event, so that no reader of the census pays for a whole store's changes.
    pub fn keep_census_near(&self) {
        if self.counting.borrow().uncounted.len() > MOST_UNCOUNTED {
            self.census();
        }
    }

    /// The *visits* so far: each look at a flow, at a flow with one neighbour, or at a task's predecessor.
    pub fn work(&self) -> u64 {
        self.work.get()
    }

    pub fn count_work(&self, visits: usize) {
        self.work.update(|work| work + visits as u64);
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn contains_key(&self, id: &FlowId) -> bool {
        self.get(id).is_some()
    }

    pub fn get(&self, id: &FlowId) -> Option<&Flow> {
        self.count_work(1);
        self.by_id.get(id).map(|row| &row.flow)
    }

    pub fn range(&self, ids: impl RangeBounds<FlowId>) -> impl DoubleEndedIterator<Item = (&FlowId, &Flow)> + Clone {
        self.by_id.range(ids).inspect(|_| self.count_work(1)).map(|(id, row)| (id, &row.flow))
    }

    /// The destinations whose flows end at this node.
    pub fn own_addresses(&self) -> impl Iterator<Item = NodeId> + Clone + use<> {
        let (me, role) = self.counting.borrow().me;
        std::iter::once(me).chain((role == Role::Post).then_some(NodeId::ANY_POST))
    }

    pub fn ending_here(&self) -> impl Iterator<Item = (&FlowId, &Flow)> + Clone {
        self.own_addresses().flat_map(|address| self.range(flows_to(address)))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&FlowId, &Flow)> + Clone {
        self.range(..)
    }

    /// Every flow once, beginning after `last` and going round.
    pub fn round_from(&self, last: Option<FlowId>) -> impl Iterator<Item = (&FlowId, &Flow)> {
        let later = self.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.chain(last.into_iter().flat_map(|last| self.range(..=last)))
    }

    pub fn keys(&self) -> impl Iterator<Item = &FlowId> {
        self.iter().map(|(id, _)| id)
    }

    #[cfg(test)]
    pub fn values(&self) -> impl Iterator<Item = &Flow> {
        self.range(..).map(|(_, flow)| flow)
    }

    pub fn get_mut(&mut self, id: &FlowId) -> Option<&mut Flow> {
        self.count_work(1);
        self.by_id.get_mut(id).map(|row| self.counting.get_mut().lend(*id, row))
    }

    /// The flow, created if need be.
    pub fn open(&mut self, id: FlowId) -> &mut Flow {
        self.count_work(1);
        let counting = self.counting.get_mut();
        let row = self.by_id.entry(id).or_insert_with(|| {
            counting.uncounted.insert(id);
            Box::new(Row { flow: Flow { id: Some(id), ..Flow::default() }, ..Row::default() })
        });
        counting.lend(id, row)
    }

    pub fn range_mut(&mut self, ids: impl RangeBounds<FlowId>) -> impl Iterator<Item = (&FlowId, &mut Flow)> {
        let (counting, work) = (self.counting.get_mut(), self.work.get_mut());
        self.by_id.range_mut(ids).map(move |(id, row)| {
            *work += 1;
            (id, counting.lend(*id, row))
        })
    }

    pub fn remove(&mut self, id: &FlowId) {
        if self.get_mut(id).is_some() {
            self.by_id.remove(id);
            self.counting.get_mut().uncounted.remove(id);
        }
    }

    /// It changes nothing, so a node that is checked does the same work as one that is not.
    pub fn check(&self) -> Result<(), Broken> {
        let (counting, mut afresh) = (self.counting.borrow(), Census::default());
        for (&id, row) in self.by_id.iter().filter(|(_, row)| row.is_counted.get()) {
            afresh.count(Count::In, id, &row.flow, counting.me);
        }
        let uncounted = self.by_id.iter().filter(|(_, row)| !row.is_counted.get()).map(|(id, _)| id);
        require(afresh == counting.census && uncounted.eq(&counting.uncounted), "the census is that of the flows")
    }

    pub fn check_listed(&self, mut listed: impl Iterator<Item = MessageId>) -> Result<(), Broken> {
        let is_held = |id: MessageId| self.by_id.get(&id.flow).is_some_and(|row| row.flow.held().contains(id.seq));
        require(listed.all(is_held), "the summary lists only what is held")
    }
}

impl Index<&FlowId> for Flows {
    type Output = Flow;

    fn index(&self, id: &FlowId) -> &Flow {
        self.get(id).expect("the flow is here")
    }
}
