//! Lets the fuzzer lie on modems.

use embermesh_bundle::fuzzing::Dice;

use super::Modem;
use super::wire::Header;

/// Spoils a call or a frame inside its encryption.
pub fn reseal(modems: [&Modem; 2], from: usize, mut datagram: Vec<u8>, dice: &mut Dice) -> Option<Vec<u8>> {
    let (sender, receiver) = (modems[from], modems[1 - from]);
    let Some(header_bytes) = Header::parse(&datagram).map(Header::bytes) else {
        let mut call = sender.seal.open(&mut datagram)?.to_vec();
        dice.spoil(&mut call);
        return Some(sender.seal.seal(&call));
    };
    let [sender_id, receiver_id] = [sender, receiver].map(|modem| modem.identity.party.node);
    let (number, mut forged) =
        (sender.meetings.get(&receiver_id)?.exchange.last_sent, datagram[..header_bytes].to_vec());
    forged.extend(receiver.peers.get(&sender_id)?.session.as_ref()?.open(number, header_bytes, &mut datagram)?);
    dice.spoil(&mut forged);
    forged.get(..header_bytes)?;
    sender.peers.get(&receiver_id)?.session.as_ref()?.seal(number, header_bytes, &mut forged);
    Some(forged)
}
