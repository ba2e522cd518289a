use std::fmt::Debug;

use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Wire};
use proptest::prelude::*;

fn survives_whole_and_only_whole<T: Wire + Debug + PartialEq>(value: T) {
    let bytes = value.to_bytes();
    assert!((0..bytes.len()).all(|len| T::from_bytes(&bytes[..len]).is_err()));
    assert!(T::from_bytes(&[&bytes[..], &[0]].concat()).is_err());
    assert_eq!(T::from_bytes(&bytes), Ok(value));
}

proptest! {
    #[test]
    fn values_survive_their_encoding(value: Vec<((u64, i64), (Option<u16>, bool))>, text: String, shift in 0..64) {
        value.iter().for_each(|((wide, signed), _)| survives_whole_and_only_whole((wide >> shift, signed >> shift)));
        survives_whole_and_only_whole((value, text));
    }

    #[test]
    fn a_message_id_survives_bytes_and_text(nodes: (u32, u32), class in prop::sample::select(Class::ALL), epoch: u64, seq: u64) {
        let flow = FlowId { source: NodeId(nodes.0), destination: NodeId(nodes.1), class, epoch: Epoch::new(epoch) };
        let id = MessageId { flow, seq };
        survives_whole_and_only_whole(id);
        prop_assert_eq!(id.to_string().parse().ok(), (seq <= u64::MAX / 2).then_some(id));
    }
}

#[test]
fn integers_are_leb128_and_zigzag() {
    assert_eq!((300u64, (-1i64, 1i64)).to_bytes(), [0xac, 0x02, 1, 2]);
}

#[test]
fn values_that_do_not_fit_their_type_are_refused() {
    assert!(u16::from_bytes(&65_536u64.to_bytes()).is_err());
    assert!(u64::from_bytes(&[&[0xff; 9][..], &[2]].concat()).is_err());
    assert!(bool::from_bytes(&[2]).is_err() && Class::from_bytes(&[9]).is_err());
    assert!(String::from_bytes(&[1, 0xff]).is_err());
}

#[test]
fn a_false_count_is_refused_without_reserving_memory() {
    assert!(Vec::<u64>::from_bytes(&u64::MAX.to_bytes()).is_err());
}
