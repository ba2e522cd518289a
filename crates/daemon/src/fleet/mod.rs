//! The fleet's folder, which stays with whoever enrols nodes and never goes into the field.
//!
//! ```text
//! authority      the secret from which every key derives
//! members.csv    who is enrolled
//! decrees/       changes to the fleet, signed, for `embermesh publish`
//! nodes/41/      what to move onto node 41: credentials, node.toml, data/ and, for a post, members.csv
//! ```

mod member;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use embermesh_bundle::{NodeId, Role};
use embermesh_trust::{Authority, Certificate, Draft, Roster, Ruling};
pub use member::{Member, Position, read_list, read_members};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::enrol::{create_data_folder, mark_data_folder};
use crate::settings::Settings;

const AUTHORITY: &str = "authority";
const MEMBERS: &str = "members.csv";
const SETTINGS: &str = "node.toml";
/// A node's folder takes several syncs, and a disk does many at once about as fast as one.
const WRITERS: usize = 16;

pub struct Fleet {
    folder: PathBuf,
    authority: Authority,
    members: BTreeMap<NodeId, Member>,
    settings_for_new_nodes: String,
    _lock: File,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// These have a new folder.
    pub enrolled: Vec<NodeId>,
    /// These have new credentials or a new list of members, to be copied over the ones that they have.
    pub updated: Vec<NodeId>,
    /// Decrees that tell the nodes already in the field of the new keys.
    pub announcements: Vec<PathBuf>,
}

impl Fleet {
    pub fn create(folder: &Path) -> Result<Self> {
        let exists = folder.join(AUTHORITY).exists() || folder.join(MEMBERS).exists();
        ensure!(!exists, "{} already holds a fleet, and a new authority would disown its nodes", folder.display());
        DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(|| folder.display().to_string())?;
        Authority::generate().save(&folder.join(AUTHORITY))?;
        replace_file(&folder.join(MEMBERS), &member::to_csv([].iter())?)?;
        Self::open(folder)
    }

    /// Waits for any other enrolment in this folder to end.
    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(AUTHORITY);
        ensure!(path.exists(), "{0} holds no fleet; create one with `embermesh init {0}`", folder.display());
        let authority = Authority::load(&path)?;
        let lock = File::open(&path)?;
        lock.lock()?;
        let members = read_members(&folder.join(MEMBERS))?.into_iter().map(|member| (member.node, member)).collect();
        let settings_for_new_nodes = include_str!("node.toml").to_owned();
        Ok(Self { folder: folder.to_owned(), authority, members, settings_for_new_nodes, _lock: lock })
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    pub fn member(&self, node: NodeId) -> Result<Member> {
        self.members.get(&node).cloned().with_context(|| format!("node {node} is not enrolled"))
    }

    pub fn folder_of(&self, node: NodeId) -> PathBuf {
        self.folder.join("nodes").join(node.to_string())
    }

    pub fn give_new_nodes_these_settings(&mut self, text: String) {
        self.settings_for_new_nodes = text;
    }

    /// Enrols those that are new, and takes only a position and a name from the rest. So a list can be run again as it grows.
    pub fn enrol(&mut self, wanted: &[Member]) -> Result<Changes> {
        let mut members = self.members.clone();
        for new in wanted {
            let member = members.entry(new.node).or_insert_with(|| new.clone());
            if (member.role, member.issuer) != (new.role, new.issuer) {
                let tasks = if member.issuer { "issues tasks" } else { "issues no tasks" };
                bail!("node {} is already enrolled as a {} that {tasks}; nothing was changed", new.node, member.role);
            }
            member.position = new.position.or(member.position);
            member.name = new.name.clone().or(member.name.take());
        }
        self.save(members)
    }

    /// Makes a folder for the successor of a lost node. Its data folder has no mark, so the successor knows that
    /// messages may have been delivered before it.
    pub fn replace(&mut self, node: NodeId) -> Result<()> {
        let member = self.member(node)?;
        let data = self.folder_of(node).join(Settings::default().data);
        ensure!(!data.exists(), "{} is in the way; move it aside, since it may hold messages", data.display());
        self.write_identity(&member, &self.roster(&self.members), &member::to_csv(self.members.values())?)?;
        self.write_settings(node)?;
        create_data_folder(&data)
    }

    /// Gives a node the next generation of keys. Its data folder stays as it is.
    pub fn rotate_keys(&mut self, node: NodeId) -> Result<Changes> {
        let member = self.member(node)?;
        let generation = member.generation.checked_add(1).context("its keys cannot be changed any more times")?;
        let mut members = self.members.clone();
        members.insert(node, Member { generation, ..member });
        self.save(members)
    }

    /// Writes the decree that revokes every key that a node had before its present one.
    pub fn revoke_earlier_keys(&self, node: NodeId) -> Result<PathBuf> {
        let up_to_generation = self.member(node)?.generation.checked_sub(1).context("it has had no other keys")?;
        self.write_decree(Ruling::Revoke { node, up_to_generation })
    }

    /// The list is written last, so an interrupted enrolment is finished by repeating it.
    fn save(&mut self, members: BTreeMap<NodeId, Member>) -> Result<Changes> {
        let mut changes = Changes::default();
        if members == self.members {
            return Ok(changes);
        }
        let (roster, list) = (self.roster(&members), member::to_csv(members.values())?);
        let has_new_keys =
            |member: &Member| self.members.get(&member.node).is_none_or(|old| old.generation != member.generation);
        // Every node holds the posts' certificates, and posts hold everyone's.
        let posts_changed = members.values().any(|member| member.role == Role::Post && has_new_keys(member));
        let concerned: Vec<&Member> =
            members.values().filter(|it| posts_changed || it.role == Role::Post || has_new_keys(it)).collect();
        let writers = ThreadPoolBuilder::new().num_threads(WRITERS).build()?;
        writers.install(|| concerned.par_iter().try_for_each(|member| self.write_folder(member, &roster, &list)))?;
        for member in concerned {
            if has_new_keys(member) && !self.members.is_empty() {
                let certificate = self.certify(member, member.generation);
                changes.announcements.push(self.write_decree(Ruling::Announce(certificate))?);
            }
            let was_enrolled = self.members.contains_key(&member.node);
            if was_enrolled { &mut changes.updated } else { &mut changes.enrolled }.push(member.node);
        }
        replace_file(&self.folder.join(MEMBERS), &list)?;
        self.members = members;
        Ok(changes)
    }

    fn roster(&self, members: &BTreeMap<NodeId, Member>) -> Roster {
        members.values().flat_map(|it| (0..=it.generation).map(|generation| self.certify(it, generation))).collect()
    }

    fn certify(&self, member: &Member, generation: u16) -> Certificate {
        self.authority.certify(member.node, member.role, member.issuer, generation)
    }

    fn write_decree(&self, ruling: Ruling) -> Result<PathBuf> {
        let folder = self.folder.join("decrees");
        fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        let path = folder.join(match &ruling {
            Ruling::Revoke { node, up_to_generation } => format!("revoke-{node}-{up_to_generation}"),
            Ruling::Announce(certificate) => format!("announce-{}-{}", certificate.node, certificate.generation),
        });
        self.authority.decree(ruling).save(&path)?;
        Ok(path)
    }

    fn write_folder(&self, member: &Member, roster: &Roster, list: &[u8]) -> Result<()> {
        self.write_identity(member, roster, list)?;
        if self.members.contains_key(&member.node) {
            return Ok(());
        }
        self.write_settings(member.node)?;
        let data = self.folder_of(member.node).join(Settings::default().data);
        if data.exists() { Ok(()) } else { mark_data_folder(&data) }
    }

    fn write_identity(&self, member: &Member, roster: &Roster, list: &[u8]) -> Result<()> {
        let (folder, names) = (self.folder_of(member.node), Settings::default());
        fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        let credentials = self.authority.enrol(member.node, member.role, member.issuer, member.generation, roster);
        credentials.save(&folder.join(names.credentials))?;
        if member.role == Role::Post {
            replace_file(&folder.join(names.members), list)?;
        }
        Ok(())
    }

    fn write_settings(&self, node: NodeId) -> Result<()> {
        let path = self.folder_of(node).join(SETTINGS);
        if path.exists() { Ok(()) } else { replace_file(&path, self.settings_for_new_nodes.as_bytes()) }
    }
}

fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    Draft::holding(path, 0o666, content).and_then(Draft::keep).with_context(|| path.display().to_string())
}
