//! The signature by which a crew can check an alert that it only carries. An alert's seal is a tag, which only its post can check.
//!
//! It leaves out the destination and the number, so an alert for all posts has one signature, which crosses each link once.

use embermesh_api::Location;
use embermesh_bundle::{FlowId, Malformed, Reader, Wire, wire_struct};
use embermesh_trust::{Certificate, Signature};
use embermesh_wire::control::Trailing;
use embermesh_wire::piece::{Extension, Head, Piece, SealKind};

use crate::{ALERT_DOMAIN, Keyring, digest};

/// It is even, so older releases deliver the alert as ever.
const SIGNATURE_KIND: u16 = 20;

/// What a source signs beside the alert itself.
#[derive(Clone, Copy, Default)]
struct Occasion {
    /// It tells an alert from an earlier one with the same words, if the source knows no date.
    uptime_s: u32,
    location: Option<Location>,
}

/// It comes last, so that a missing location takes no byte.
impl Wire for Occasion {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.uptime_s, Trailing(self.location)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(|(uptime_s, Trailing(location))| Self { uptime_s, location })
    }
}

struct Signed {
    certificate: Option<Box<Certificate>>,
    signature: Signature,
    occasion: Occasion,
}
wire_struct!(Signed { certificate, signature, occasion });

/// Whether an alert is from the source that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authorship {
    /// It is signed with this generation of the source's keys.
    Proven(u16),
    /// Releases up to 0.4.0 did not sign an alert for a post.
    Unsigned,
    False,
}

/// The same for each post's message of one alert.
pub fn digest_of_alert(flow: &FlowId, head: &Head, body: &[u8]) -> [u8; 32] {
    digest_at(signature_in(head).map(|signed| signed.occasion).unwrap_or_default(), flow, head, body)
}

/// Where an alert says that its source stands. Check its [`Authorship`] first.
pub fn location_in(head: &Head) -> Option<Location> {
    signature_in(head)?.occasion.location
}

fn digest_at(occasion: Occasion, flow: &FlowId, head: &Head, body: &[u8]) -> [u8; 32] {
    let about =
        ((flow.source, flow.epoch), ((occasion.uptime_s, occasion.location), (head.date_s(), head.lifetime_ms)));
    digest(ALERT_DOMAIN, &[&about.to_bytes(), body].concat())
}

fn signature_in(head: &Head) -> Option<Signed> {
    Signed::from_bytes(&head.extensions.iter().find(|one| one.kind == SIGNATURE_KIND)?.value).ok()
}

impl Keyring {
    /// The same, for a node whose alerts are to say where it stands.
    pub fn standing_at(self, location: Option<Location>) -> Self {
        Self { location, ..self }
    }

    /// An alert for a device needs none, since its seal is a signature.
    pub fn sign_alert(&self, flow: &FlowId, head: &mut Head, body: &[u8], uptime_s: u32) {
        if head.seal == SealKind::Tag {
            let occasion = Occasion { uptime_s, location: self.location };
            let signature = self.credentials.sign(&digest_at(occasion, flow, head, body));
            let value = Signed { occasion, certificate: self.introduction(), signature }.to_bytes();
            head.extensions.retain(|one| one.kind != SIGNATURE_KIND);
            head.extensions.push(Extension { kind: SIGNATURE_KIND, value });
        }
    }

    /// Renews the signature of this node's alert, if it has one.
    pub(crate) fn sign_alert_again(&self, flow: &FlowId, head: &mut Head, body: &[u8]) {
        signature_in(head).into_iter().for_each(|old| self.sign_alert(flow, head, body, old.occasion.uptime_s));
    }

    pub fn authorship(&mut self, flow: &FlowId, piece: &Piece) -> Authorship {
        let generation = match (&piece.head.seal, signature_in(&piece.head)) {
            _ if crate::misuses_joint_key(flow, &piece.head) => None,
            (SealKind::Signature(_), _) => {
                self.sources_generation(flow, piece).filter(|_| self.is_genuine(flow, piece))
            }
            (SealKind::Tag, None) if self.may_meet_old_releases() => return Authorship::Unsigned,
            (SealKind::Tag, None) => None,
            (SealKind::Tag, Some(Signed { occasion, certificate, signature })) => {
                let digest = digest_at(occasion, flow, &piece.head, piece.body());
                self.signer(flow.source, certificate.as_deref(), &digest, &signature).map(|one| one.generation)
            }
        };
        generation.map_or(Authorship::False, Authorship::Proven)
    }
}
