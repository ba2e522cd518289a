//! Rows of traffic that name no post. A run record cannot tell `any_post` from `best_post`, so a workload has only one of them.

use embermesh_bundle::{Class, Role};

use crate::Traffic;

/// Which of the two the rows so far are for.
#[derive(Default)]
pub(crate) struct Unnamed(Option<&'static str>);

impl Unnamed {
    pub fn name(to: &str) -> Option<&'static str> {
        [Traffic::ANY_POST_NAME, Traffic::BEST_POST_NAME].into_iter().find(|name| name.eq_ignore_ascii_case(to))
    }

    pub fn is_for_any_post(&self) -> bool {
        self.0 == Some(Traffic::ANY_POST_NAME)
    }

    /// Takes in a row of any address.
    pub fn check(&mut self, to: &str, kind: Class, sender: Role) -> Result<(), String> {
        match Self::name(to) {
            Some(name) if *self.0.get_or_insert(name) != name => {
                Err("one workload cannot have traffic for both any_post and best_post".to_owned())
            }
            Some(Traffic::ANY_POST_NAME) if sender == Role::Post => Err("a post cannot send to any_post".to_owned()),
            Some(Traffic::BEST_POST_NAME) if !matches!(kind, Class::Reading | Class::Bulk) => {
                Err(format!("only a reading or bulk can go to best_post, and `kind` is {kind}"))
            }
            _ => Ok(()),
        }
    }
}
