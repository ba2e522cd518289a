//! A command post's real picture and order code, on a simulated node and a shelf in memory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use embermesh_api::{Reply, Request, RequestId};
use embermesh_bundle::NodeId;
use embermesh_daemon::Unavailable;
use embermesh_daemon::http::Failure;
use embermesh_post::Calls;
use embermesh_post::clock::Moment;
use embermesh_post::orders::Desk;
use embermesh_post::picture::Picture;
use embermesh_post::shelf::{Row, Which};

use crate::sim::Mesh;

/// The rows that are on the post's disk, by name.
pub type Shelf = BTreeMap<String, Row>;

/// It lasts from a start of the post to the next kill.
#[derive(Clone)]
pub struct SimulatedDesk(Rc<RefCell<State>>);

struct State {
    picture: Picture,
    now: Moment,
    watched: Calls,
    calls: Vec<Rc<RefCell<Call>>>,
    saves: u64,
    wants_save: bool,
}

enum Call {
    Unsent(Request),
    Sent(RequestId),
    Over(Option<Reply>),
}

impl SimulatedDesk {
    pub fn open(shelf: &Shelf) -> Self {
        let rows: Vec<Row> = shelf.values().cloned().collect();
        let picture = Picture::load(std::iter::empty(), &[], &rows).expect("it wrote these rows itself");
        let (watched, calls) = Default::default();
        Self(Rc::new(RefCell::new(State { picture, now: Moment(0), watched, calls, saves: 0, wants_save: false })))
    }

    /// Carries requests to the node and replies back. Returns whether any call has ended.
    pub fn exchange(&self, mesh: &mut Mesh, node: NodeId) -> bool {
        let state = &mut *self.0.borrow_mut();
        state.now = Moment((mesh.now_s() * 1000.0) as u64);
        let open = state.calls.len();
        state.calls.retain(|call| {
            let call = &mut *call.borrow_mut();
            if let Call::Unsent(request) = call {
                let id = mesh.request(node, request.clone()).unwrap();
                state.watched.begin(id, request);
                *call = Call::Sent(id);
            }
            let &mut Call::Sent(id) = call else { return false };
            let Some(reply) = mesh.take_reply(id) else { return true };
            reply.iter().for_each(|reply| state.watched.end(id, reply, &mut state.picture, state.now));
            *call = Call::Over(reply);
            false
        });
        state.calls.len() < open
    }

    pub fn wants_save(&self) -> bool {
        self.0.borrow().wants_save
    }

    pub fn save_to(&self, shelf: &mut Shelf) {
        let state = &mut *self.0.borrow_mut();
        shelf.extend(state.picture.take_rows(Which::Changed).into_iter().map(|row| (row.name.clone(), row)));
        (state.saves, state.wants_save) = (state.saves + 1, false);
    }
}

impl Desk for SimulatedDesk {
    fn with<T>(&self, work: impl FnOnce(&mut Picture, Moment) -> T) -> T {
        let state = &mut *self.0.borrow_mut();
        work(&mut state.picture, state.now)
    }

    async fn call(&self, request: Request) -> Result<Reply, Unavailable> {
        let call = Rc::new(RefCell::new(Call::Unsent(request)));
        self.0.borrow_mut().calls.push(Rc::clone(&call));
        poll_fn(|_| match &mut *call.borrow_mut() {
            Call::Over(reply) => Poll::Ready(reply.take().ok_or(Unavailable)),
            _ => Poll::Pending,
        })
        .await
    }

    async fn save(&self) -> Result<(), Failure> {
        self.0.borrow_mut().wants_save = true;
        let saves = self.0.borrow().saves;
        poll_fn(|_| if self.0.borrow().saves > saves { Poll::Ready(Ok(())) } else { Poll::Pending }).await
    }
}
