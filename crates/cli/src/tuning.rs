//! The options that `run` and `sim` share, for comparing the mesh with other designs.
//!
//! [`Policy`], [`Tuning`] and [`Custody`] say what each gains, why it is off, and when to turn it on.

use embermesh_node::{Custody, Policy, Tuning};

#[derive(Clone, Copy, clap::Args)]
#[group(id = "tuning")]
pub struct Args {
    /// How to route across gaps: ember (the default), ember-lean, ember-wide, epidemic, spray, spray-plus or prophet
    #[arg(long)]
    policy: Option<Policy>,
    /// Turn off delivery notices
    #[arg(long)]
    no_notices: bool,
    /// Where custody moves: every-hop or at-breaks
    #[arg(long)]
    custody: Option<Custody>,
    /// Send every message at its full length
    #[arg(long)]
    no_packing: bool,
}

impl From<Args> for Tuning {
    fn from(Args { policy, no_notices, custody, no_packing }: Args) -> Self {
        let default = Self::default();
        Self {
            policy: policy.unwrap_or(default.policy),
            notices: !no_notices,
            packing: !no_packing,
            custody: custody.unwrap_or(default.custody),
        }
    }
}
