//! A fault that may last, which is logged when it begins and when it ends, and not at each retry.

use std::fmt::Display;
use std::time::{Duration, Instant};

use embermesh_api::status::FaultStatus;
use tokio::task::JoinHandle;
use tracing::{error, info};

/// Bounds the log of a fault whose words differ each time.
const MOST_CAUSES: usize = 8;
/// A fault that is back sooner than this has not ended.
const SETTLE: Duration = Duration::from_secs(3);

/// Use it within a tokio runtime.
pub struct Fault {
    part: String,
    latest: Option<Spell>,
}

struct Spell {
    began: Instant,
    /// Those that were logged, with the present one last.
    causes: Vec<String>,
    /// Once the part works again, this waits to log the end.
    ending: Option<JoinHandle<()>>,
}

impl Fault {
    /// `part` names what can fail, such as `disk`.
    pub fn new(part: impl Into<String>) -> Self {
        Self { part: part.into(), latest: None }
    }

    pub fn fail(&mut self, cause: impl Display) {
        self.latest.take_if(|spell| spell.ending.as_ref().is_some_and(JoinHandle::is_finished));
        let Spell { causes, ending, .. } =
            self.latest.get_or_insert_with(|| Spell { began: Instant::now(), causes: Vec::new(), ending: None });
        ending.take().inspect(JoinHandle::abort);
        let cause = format!("{cause:#}");
        match causes.iter().position(|known| *known == cause) {
            Some(known) => drop(causes.remove(known)),
            None if causes.len() == MOST_CAUSES => drop(causes.pop()),
            None => error!("{} is failing: {cause}", self.part),
        }
        causes.push(cause);
    }

    pub fn clear(&mut self) {
        if let Some(Spell { began, ending: ending @ None, .. }) = &mut self.latest {
            let line = format!("{} works again, after {} s", self.part, began.elapsed().as_secs());
            *ending = Some(tokio::spawn(async move {
                tokio::time::sleep(SETTLE).await;
                info!("{line}");
            }));
        }
    }

    /// Fails or clears, by how an attempt went.
    pub fn note<T>(&mut self, outcome: Result<T, impl Display>) -> Option<T> {
        outcome.map_err(|cause| self.fail(cause)).inspect(|_| self.clear()).ok()
    }

    pub fn status(&self) -> Option<FaultStatus> {
        let Spell { began, causes, .. } = self.latest.as_ref().filter(|spell| spell.ending.is_none())?;
        let (part, cause) = (self.part.clone(), causes.last()?.clone());
        Some(FaultStatus { part, cause, for_s: began.elapsed().as_secs_f64() })
    }
}
