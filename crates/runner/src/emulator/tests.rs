//! The emulator between bare UDP sockets.

use std::net::UdpSocket;

use embermesh_bundle::{NodeId, Role};
use embermesh_daemon::emulated::Envelope;
use embermesh_workload::{Contact, Node, Radio};

use super::*;
use crate::seat::Seat;

/// Node 1 hears 2, and nobody hears 3.
fn workload() -> Workload {
    let node = |id| Node { id: NodeId(id), role: Role::Sensor, radios: vec![0], storage_bytes: 1 << 20 };
    Workload {
        duration_s: 4.0,
        radios: vec![Radio::ideal("field", 100_000, 100.0, 1000)],
        nodes: (1..=3).map(node).collect(),
        contacts: vec![Contact { start_s: 0.0, end_s: 4.0, a: NodeId(1), b: NodeId(2), radio: 0, loss: 0.0 }],
        ..Workload::default()
    }
}

fn start() -> (Seat, [UdpSocket; 3]) {
    let emulator = Emulator::bind(&workload(), ([127, 0, 0, 1], 0).into()).unwrap();
    let address = emulator.address().unwrap().to_string();
    thread::spawn(|| emulator.serve());
    let join = Join { share: Share::WHOLE, fingerprint: control::fingerprint(&workload()), tuning: Tuning::default() };
    let (seat, welcome) = Seat::join(&address, &join).unwrap();
    let sockets = [1, 2, 3].map(|node| {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(welcome.emulator).unwrap();
        send(&socket, node, None, 0);
        send(&socket, node, None, 7);
        socket
    });
    thread::sleep((seat.await_start().unwrap() + Duration::from_millis(200)).saturating_duration_since(Instant::now()));
    (seat, sockets)
}

fn send(socket: &UdpSocket, from: u32, to: Option<u32>, len: usize) {
    let mut bytes = Vec::new();
    Envelope { channel: 0, from: NodeId(from), to: to.map(NodeId) }.write(&mut bytes);
    bytes.resize(bytes.len() + len, 0xab);
    socket.send(&bytes).unwrap();
}

/// The sender and length of each datagram that waits.
fn heard(socket: &UdpSocket) -> Vec<(u32, usize)> {
    socket.set_nonblocking(true).unwrap();
    let mut buffer = [0; 2048];
    let receive = || {
        let len = socket.recv(&mut buffer).ok()?;
        Envelope::split(&buffer[..len]).map(|(envelope, datagram)| (envelope.from.0, datagram.len()))
    };
    std::iter::from_fn(receive).collect()
}

#[test]
fn a_share_whose_workload_differs_in_one_contact_is_turned_away() {
    let emulator = Emulator::bind(&workload(), ([127, 0, 0, 1], 0).into()).unwrap();
    let address = emulator.address().unwrap().to_string();
    thread::spawn(|| emulator.serve());
    let mut edited = workload();
    edited.contacts[0].end_s = 2.0;
    let join = Join { share: Share::WHOLE, fingerprint: control::fingerprint(&edited), tuning: Tuning::default() };
    assert!(Seat::join(&address, &join).is_err_and(|refusal| refusal.to_string().contains("another workload")));
}

#[test]
fn datagrams_cross_only_contacts_take_their_airtime_and_are_all_counted() {
    let (seat, sockets) = start();
    let sent_at = Instant::now();
    send(&sockets[0], 1, Some(2), 984);
    send(&sockets[0], 1, Some(3), 50);
    send(&sockets[0], 1, None, 20);
    send(&sockets[0], 1, None, 1001);
    send(&sockets[2], 3, None, 30);
    send(&sockets[2], 4, None, 30);
    sockets[1].set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    sockets[1].peek(&mut [0]).unwrap();
    assert!(sent_at.elapsed() >= Duration::from_millis(179), "80 ms on air and 100 ms of delay");

    let Whole { air, figures, .. } = seat.hand_in(Log::default(), ShareFigures::default()).unwrap();
    assert_eq!(sockets.each_ref().map(heard), [vec![], vec![(1, 984), (1, 20)], vec![]]);
    assert_eq!(air.iter().map(|row| (row.node.0, row.sent_bytes)).collect::<Vec<_>>(), [(1, 1054), (2, 0), (3, 30)]);
    assert!(figures.warnings().iter().any(|warning| warning.starts_with("2 datagrams were malformed or larger")));
}

#[test]
fn a_node_that_inherits_a_dead_nodes_port_does_not_hear_its_neighbours() {
    let (seat, sockets) = start();
    send(&sockets[1], 3, None, 0);
    send(&sockets[0], 1, None, 20);
    seat.hand_in(Log::default(), ShareFigures::default()).unwrap();
    assert_eq!(heard(&sockets[1]), []);
}
