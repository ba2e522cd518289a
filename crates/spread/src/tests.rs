use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Ranges, Wire};
use embermesh_link::Air;
use embermesh_trust::FlowKey;
use embermesh_wire::object::{Beat, Cast, Content, PartTalk, Remoteness, SYMBOL_BYTES, ShortName, Stock, Symbols};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::code::{Heap, Volley};
use crate::{Contact, Interest, Output, PART_BYTES, PartStore, Sealed, Spreader, Stance};

const FRAME: Duration = Duration::from_millis(43);
pub const MODEM: Air = Air {
    radio: 0,
    is_modem: true,
    frame: FRAME,
    frame_bytes: 240,
    bare_frame: FRAME,
    free: 1.0,
    rationed_to: None,
    turn_within: Duration::ZERO,
};
/// What the link's seal leaves of the smallest datagram.
const ROOM: usize = 235;

fn key() -> FlowKey {
    FlowKey::from_bytes(&[7; 16]).unwrap()
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

#[derive(Default)]
struct Disk(BTreeMap<u64, Vec<u8>>);

impl PartStore for Disk {
    fn held(&self, _: Content) -> Ranges {
        self.0.keys().copied().collect()
    }

    fn read(&mut self, _: Content, part: u64) -> Option<Vec<u8>> {
        self.0.get(&part).cloned()
    }

    fn keep(&mut self, _: Content, part: u64, bytes: &[u8]) -> bool {
        self.0.insert(part, bytes.to_vec()).is_none()
    }

    fn discard(&mut self, _: Content, parts: &Ranges) {
        self.0.retain(|&part, _| !parts.contains(part));
    }
}

/// Members on a channel that loses nothing. Each may send one frame in each step, and node 0 has the object.
struct Field {
    object: Sealed,
    nodes: Vec<(Spreader, Disk)>,
    links: Vec<(usize, usize)>,
    now: Instant,
    /// This one spoils every symbol that it sends.
    forger: Option<usize>,
    /// By step, who has cast.
    casters: Vec<Vec<usize>>,
    /// How long talk takes, and what is on its way: until when, from whom and to whom.
    lag: Duration,
    talk: VecDeque<(Instant, [NodeId; 2], ShortName, PartTalk)>,
}

impl Field {
    fn new(count: usize, len: usize) -> Self {
        let object = Sealed::new(&noise(len), &key());
        let mut nodes: Vec<_> = (0..count).map(|it| (Spreader::new(id(it), it as u64), Disk::default())).collect();
        nodes[0].1.0.extend(object.parts().map(|(part, bytes)| (part, bytes.to_vec())));
        let stances = [(
            object.layout.content,
            Stance {
                interest: Interest::Needed,
                has_room: true,
                is_lasting: true,
                load_parts: 0,
                load_from: None,
                guards_for: None,
            },
        )]
        .into();
        nodes.iter_mut().for_each(|(spreader, _)| spreader.follow(&stances));
        let (links, casters, lag, talk) = Default::default();
        Self { object, nodes, links, now: Instant::ZERO, forger: None, casters, lag, talk }
    }

    fn join(&mut self, a: usize, b: usize, air: Air) {
        for (one, other) in [(a, b), (b, a)] {
            self.links.push((one, other));
            self.nodes[one].0.meet(id(other), Contact { air, is_poor: false, is_metered: false }, self.now);
        }
    }

    fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.now += FRAME;
            self.casters.push(Vec::new());
            let casts: Vec<_> = (0..self.nodes.len()).map(|node| self.send(node)).collect();
            for (cast, to) in self.links.iter().filter_map(|&(from, to)| Some((casts[from].as_ref()?, to))) {
                let (spreader, disk) = &mut self.nodes[to];
                spreader.hear_cast(0, cast, self.now, disk);
            }
        }
    }

    fn send(&mut self, node: usize) -> Option<Cast> {
        let (now, spoil) = (self.now, u8::from(self.forger == Some(node)));
        let (spreader, disk) = &mut self.nodes[node];
        for output in spreader.plan(now, disk) {
            let (spreader, disk) = &mut self.nodes[node];
            match output {
                Output::Tell(to, name, talk) => self.talk.push_back((now + self.lag, [id(node), to], name, talk)),
                Output::Wake(to) => {
                    let Some(mut symbols) = spreader.pull(to, now, disk) else { continue };
                    symbols.bytes[0] ^= spoil;
                    let (spreader, disk) = &mut self.nodes[to.0 as usize];
                    spreader.hear_symbols(Some(id(node)), &symbols, disk);
                }
                Output::TellOfKeeping(..) | Output::WakeCasts(_) | Output::ExpectCasts(..) | Output::Rejected => {}
            }
        }
        while let Some((_, [from, to], name, talk)) = self.talk.pop_front_if(|(at, ..)| *at <= now) {
            self.nodes[to.0 as usize].0.hear(from, name, talk, now);
        }
        let (spreader, disk) = &mut self.nodes[node];
        let mut cast = spreader.pull_cast(0, ROOM, now, disk)?;
        assert!(cast.to_bytes().len() <= ROOM);
        cast.symbols.bytes[0] ^= spoil;
        self.casters.last_mut().unwrap().push(node);
        Some(cast)
    }

    fn is_whole_at(&self, node: usize) -> bool {
        self.nodes[node].1.0.iter().map(|(&part, bytes)| (part, &bytes[..])).eq(self.object.parts())
    }
}

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

#[test]
fn every_part_matches_only_as_it_is_and_any_span_of_the_file_can_be_read() {
    for len in [1, 4464, 4465, 16_384, 16_385, 1_002_000, 1_003_000, 2_100_000] {
        let (file, mut dice) = (noise(len), ChaCha8Rng::seed_from_u64(1));
        let object = Sealed::new(&file, &key());
        let (layout, parts) = (object.layout, Vec::from_iter(object.parts().map(|(_, bytes)| bytes.to_vec())));
        let read = |part: u64| parts.get(part as usize).cloned();
        assert_eq!(layout.parts(), parts.len() as u64);
        for (part, bytes) in object.parts() {
            assert_eq!(layout.matches(part, bytes, read), Some(true));
            assert_eq!(layout.matches(part, &bytes[1..], read), Some(false));
        }
        for _ in 0..20 {
            let (start, end) = (dice.random_range(0..=len), dice.random_range(0..=2 * len));
            let expected = file.get(start..end.min(len)).unwrap_or_default();
            assert!(layout.open(&key(), start as u64..end as u64, read).unwrap() == expected);
        }
        assert_eq!(layout.open(&FlowKey::from_bytes(&[8; 16]).unwrap(), 0..1, read), None);
    }
}

#[test]
fn repair_symbols_make_up_for_any_that_are_lost() {
    let mut dice = ChaCha8Rng::seed_from_u64(2);
    for len in [1, SYMBOL_BYTES, 1000, PART_BYTES] {
        let (mut volley, mut heap) = (Volley::new([0; 4], 0, noise(len), false, 9000, 40), Heap::default());
        let mut heard = std::iter::from_fn(|| volley.take(ROOM)).filter(|_| dice.random_bool(0.6)).zip(1..);
        let (part, count) = heard.find_map(|(symbols, count)| Some((heap.add(&symbols, len)?, count))).unwrap();
        assert!(part == noise(len) && count <= len.div_ceil(SYMBOL_BYTES) + 1);
    }
}

#[test]
fn a_forger_gets_nothing_stored_and_is_passed_by_if_there_is_another_way() {
    let mut field = Field::new(5, 50_000);
    field.forger = Some(1);
    field.join(0, 1, MODEM);
    field.join(1, 4, MODEM);
    field.run_for(200);
    assert!(field.is_whole_at(1) && field.nodes[4].1.0.is_empty());
    [(0, 2), (2, 3), (3, 4)].into_iter().for_each(|(a, b)| field.join(a, b, MODEM));
    field.run_for(200);
    assert!(field.is_whole_at(4));
}

#[test]
fn what_a_forger_leaves_behind_is_not_blamed_on_the_next_supplier() {
    let mut field = Field::new(3, 50_000);
    field.forger = Some(1);
    field.join(0, 1, MODEM);
    field.run_for(200);
    field.join(1, 2, MODEM);
    _ = [1, 2].map(|node| field.send(node));
    // It sends one wrong part, and the start of another.
    let (object, (spreader, disk)) = (field.object.layout.content.short_name(), &mut field.nodes[2]);
    for (first, len) in [(0, PART_BYTES), (5000, SYMBOL_BYTES)] {
        spreader.hear_symbols(Some(id(1)), &Symbols { object, part: 0, first, bytes: noise(len) }, disk);
    }
    spreader.part(id(1));
    field.nodes[1].0.part(id(2));
    field.join(0, 2, MODEM);
    field.run_for(400);
    assert!(field.is_whole_at(2));
}

#[test]
fn a_supplier_that_sends_nothing_is_passed_by() {
    let mut field = Field::new(5, 50_000);
    // Node 1 claims a whole copy, and never hears what it is asked.
    let (object, spreader) = (field.object.layout.content.short_name(), &mut field.nodes[4].0);
    spreader.meet(id(1), Contact { air: MODEM, is_poor: false, is_metered: false }, field.now);
    let stock = Stock::Supplied { remoteness: Remoteness::default(), is_filling: true };
    spreader.hear(id(1), object, PartTalk::Stock { stock, asks: false }, field.now);
    [(0, 2), (2, 3), (3, 4)].into_iter().for_each(|(a, b)| field.join(a, b, MODEM));
    field.run_for(1200);
    assert!(field.is_whole_at(3));
    assert!(field.is_whole_at(4), "it waits for ever");
}

#[test]
fn so_it_is_by_a_chain_whose_every_node_takes_it_for_the_nearest() {
    let mut field = Field::new(12, 50_000);
    let (object, spreader) = (field.object.layout.content.short_name(), &mut field.nodes[11].0);
    spreader.meet(id(1), Contact { air: MODEM, is_poor: false, is_metered: false }, field.now);
    [(0, 2)].into_iter().chain((2..11).map(|node| (node, node + 1))).for_each(|(a, b)| field.join(a, b, MODEM));
    let stock = Stock::Supplied { remoteness: Remoteness::default(), is_filling: true };
    field.nodes[11].0.hear(id(1), object, PartTalk::Stock { stock, asks: false }, field.now);
    field.run_for(400);
    assert!((2..12).all(|node| field.is_whole_at(node)));
}

#[test]
fn an_only_supplier_is_kept_however_slow_it_is() {
    let mut field = Field::new(4, 12_000);
    (1..4).for_each(|node| field.join(node - 1, node, Air { free: 0.0, ..MODEM }));
    field.run_for(8000);
    assert!(field.is_whole_at(3));
}

#[test]
fn sleepers_that_have_passed_by_a_busy_supplier_do_not_go_on_taking_each_other_for_one() {
    let mut field = Field::new(4, 50_000);
    field.lag = Duration::from_secs(10);
    field.join(0, 1, Air { free: 0.0, ..MODEM });
    [(1, 2), (1, 3), (2, 3)].into_iter().for_each(|(a, b)| field.join(a, b, MODEM));
    field.run_for(200);
    field.nodes[0].0.sample(MODEM, field.now);
    field.run_for(240);
    assert!((1..4).all(|node| field.is_whole_at(node)));
}

#[test]
fn in_a_chain_of_modems_no_node_casts_while_its_supplier_is_being_supplied() {
    let mut field = Field::new(8, 200_000);
    (1..8).for_each(|node| field.join(node - 1, node, MODEM));
    field.run_for(120);
    assert!(field.nodes[7].1.0.len() > 20);
    assert_eq!(field.casters.iter().find(|all| all.iter().any(|node| all.contains(&(node + 2)))), None);
}

#[test]
fn a_customer_says_what_it_lacks_once_the_casts_go_on_and_not_again_for_replays() {
    let mut field = Field::new(2, 500_000);
    field.join(0, 1, MODEM);
    field.run_for(20);
    let (object, now, (spreader, disk)) = (field.object.layout.content.short_name(), field.now, &mut field.nodes[1]);
    let mut lacks_after = |part, first| {
        let symbols = Symbols { object, part, first, bytes: noise(SYMBOL_BYTES) };
        spreader.hear_cast(0, &Cast { sender: Cast::handle_of(id(0)), beat: Beat::default(), symbols }, now, disk);
        spreader.plan(now, disk).into_iter().find_map(|output| match output {
            Output::Tell(_, _, PartTalk::Lack(lacks)) => Some(lacks),
            _ => None,
        })
    };
    lacks_after(50, 0);
    assert_eq!(lacks_after(50, 1), None);
    assert_eq!(lacks_after(51, 0), Some(vec![(50, 18)]));
    assert_eq!(lacks_after(50, 1), Some(vec![(51, 19)]));
    assert_eq!([lacks_after(51, 0), lacks_after(50, 1)], [None, None]);
}

#[test]
fn casts_slow_down_as_the_free_air_runs_out() {
    let casts = |free| {
        let mut field = Field::new(2, 500_000);
        field.join(0, 1, Air { free, ..MODEM });
        field.run_for(200);
        field.casters.concat().len()
    };
    let [idle, busy, full] = [1.0, 0.005, 0.0].map(casts);
    assert!(idle > 1000 && busy < idle / 10 && (1..20).contains(&full), "{idle}, {busy} and {full}");
}

#[test]
fn nonsense_from_a_neighbour_stops_nothing() {
    let (mut field, mut dice) = (Field::new(3, 50_000), ChaCha8Rng::seed_from_u64(3));
    field.join(0, 1, MODEM);
    field.join(1, 2, MODEM);
    let object = field.object.layout.content.short_name();
    for _ in 0..60 {
        let (spreader, disk) = &mut field.nodes[1];
        for _ in 0..200 {
            let bytes: Vec<u8> =
                (0..40).map(|_| [dice.random_range(0..6), dice.random()][dice.random_range(0..2)]).collect();
            embermesh_bundle::Reader::new(&bytes)
                .get()
                .into_iter()
                .for_each(|it: PartTalk| spreader.hear(id(2), object, it, field.now));
            let (part, bytes) =
                ([dice.random_range(0..14), u64::MAX][dice.random_range(0..2)], noise(dice.random_range(0..999)));
            let symbols = Symbols { object, part, first: dice.random(), bytes };
            spreader.hear_cast(0, &Cast { sender: 0, beat: Beat { bits: dice.random() }, symbols }, field.now, disk);
        }
        field.run_for(1);
    }
    field.nodes[1].0.part(id(2));
    field.run_for(200);
    assert!(field.is_whole_at(1));
}
