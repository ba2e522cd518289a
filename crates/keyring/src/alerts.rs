//! The signature by which a crew can check an alert that it only carries. An alert's seal is a tag, which only its post can check.
//!
//! It leaves out the destination and the number, so an alert for all posts has one signature, which crosses each link once.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{FlowId, Location, Malformed, Reader, Wire, wire_struct};
use embermesh_trust::{Certificate, Signature};
use embermesh_wire::control::Trailing;
use embermesh_wire::piece::{Extension, Head, Piece, SealKind};
use embermesh_wire::prior_age_in;

use crate::{ALERT_DOMAIN, Keyring, digest};

/// It is even, so older releases deliver the alert as ever.
const SIGNATURE_KIND: u16 = 20;

/// What a source signs beside the alert itself.
#[derive(Clone, Copy, Default)]
struct Occasion {
    timing: Timing,
    location: Option<Location>,
}

/// When an alert was raised. Release 0.5.0 signs its uptime here, and checks the signature whatever the number is.
#[derive(Clone, Copy, Default)]
pub struct Timing(u32);
wire_struct!(Timing { 0 });

impl Timing {
    const HAS_PRIOR_AGE: u32 = 1 << 31;
    const HAS_CONFIRMED_DATE: u32 = 1 << 30;
    /// The 22 bits above these hold a prior age of 48 days.
    const UPTIME_BITS: u32 = 8;

    /// The `uptime` tells an alert from an earlier one with the same words, if the source knows no date.
    pub fn new(head: &Head, uptime: Duration, is_date_confirmed: bool) -> Self {
        let uptime_s = uptime.as_secs() as u32 % Self::HAS_CONFIRMED_DATE;
        let rest = match Self::prior_age_bits(head) {
            0 => uptime_s,
            bits => Self::HAS_PRIOR_AGE | bits << Self::UPTIME_BITS | (uptime_s % (1 << Self::UPTIME_BITS)),
        };
        Self(rest | if is_date_confirmed { Self::HAS_CONFIRMED_DATE } else { 0 })
    }

    fn prior_age_bits(head: &Head) -> u32 {
        (prior_age_in(head).as_secs() as u32).min((Self::HAS_CONFIRMED_DATE - 1) >> Self::UPTIME_BITS)
    }

    /// Whether the head still has any prior age that its source gave it.
    fn fits(self, head: &Head) -> bool {
        self.0 & Self::HAS_PRIOR_AGE == 0
            || (self.0 % Self::HAS_CONFIRMED_DATE) >> Self::UPTIME_BITS == Self::prior_age_bits(head)
    }
}

/// It comes last, so that a missing location takes no byte.
impl Wire for Occasion {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.timing, Trailing(self.location)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(|(timing, Trailing(location))| Self { timing, location })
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

/// The date of an alert for a post, if its source says that another clock had agreed with its own. Check its [`Authorship`] first.
pub fn confirmed_date_in(head: &Head) -> Option<u32> {
    let timing = signature_in(head)?.occasion.timing;
    head.accepted_s.filter(|_| timing.0 & Timing::HAS_CONFIRMED_DATE != 0)
}

fn digest_at(occasion: Occasion, flow: &FlowId, head: &Head, body: &[u8]) -> [u8; 32] {
    let about = ((flow.source, flow.epoch), ((occasion.timing, occasion.location), (head.date_s(), head.lifetime_ms)));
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
    pub fn sign_alert(&self, flow: &FlowId, head: &mut Head, body: &[u8], timing: Timing) {
        if head.seal == SealKind::Tag {
            let occasion = Occasion { timing, location: self.location };
            let signature = self.credentials.sign(&digest_at(occasion, flow, head, body));
            let value = Signed { occasion, certificate: self.introduction(), signature }.to_bytes();
            head.extensions.retain(|one| one.kind != SIGNATURE_KIND);
            head.extensions.push(Extension { kind: SIGNATURE_KIND, value });
        }
    }

    /// Renews the signature of this node's alert, if it has one.
    pub(crate) fn sign_alert_again(&self, flow: &FlowId, head: &mut Head, body: &[u8]) {
        signature_in(head).into_iter().for_each(|old| self.sign_alert(flow, head, body, old.occasion.timing));
    }

    pub fn authorship(&mut self, flow: &FlowId, piece: &Piece) -> Authorship {
        let generation = match (&piece.head.seal, signature_in(&piece.head)) {
            _ if crate::misuses_joint_key(flow, &piece.head) => None,
            (SealKind::Signature(_), _) => {
                self.sources_generation(flow, piece).filter(|_| self.is_genuine(flow, piece))
            }
            (SealKind::Tag, None) if self.may_meet_old_releases() => return Authorship::Unsigned,
            (SealKind::Tag, None) => None,
            (SealKind::Tag, Some(signed)) if !signed.occasion.timing.fits(&piece.head) => None,
            (SealKind::Tag, Some(Signed { occasion, certificate, signature })) => {
                let digest = digest_at(occasion, flow, &piece.head, piece.body());
                self.signer(flow.source, certificate.as_deref(), &digest, &signature).map(|one| one.generation)
            }
        };
        generation.map_or(Authorship::False, Authorship::Proven)
    }
}
