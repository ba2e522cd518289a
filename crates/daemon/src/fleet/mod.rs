//! The fleet's folder, which stays with whoever enrols nodes and never goes into the field.
//!
//! ```text
//! authority      the secret from which every key derives
//! members.csv    who is enrolled, with which keys
//! any_post       the generation of the posts' joint key, once that has been rotated
//! devices        the numbers of the nodes that are no posts, of which sensors and drones have a copy
//! decrees/       changes to the fleet, signed, for `embermesh publish`
//! nodes/41/      what to move onto node 41: credentials, node.toml, data/ and, but for a drone, members.csv
//! nodes/42/      what to flash onto leaf 42: credentials.bin and store.bin
//! ```

mod exported;
mod joint;
mod layer;
mod leaf;
mod member;
mod position;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use embermesh_bundle::{NodeId, Role};
use embermesh_trust::{Authority, Certificate, Decree, DecreeFile, Draft, Revocations, Roster, Ruling, ensure_private};
pub use joint::NewJointKey;
pub use leaf::{LEAFS_CREDENTIALS, LEAFS_STORE};
pub use member::{Member, read_list, read_members};
pub use position::Position;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::enrol::{create_data_folder, mark_data_folder};
use crate::settings::Settings;

const AUTHORITY: &str = "authority";
const DECREES: &str = "decrees";
const MEMBERS: &str = "members.csv";
const SETTINGS: &str = "node.toml";
/// A node's folder takes several syncs, and a disk does many at once about as fast as one.
const WRITERS: usize = 16;

pub struct Fleet {
    folder: PathBuf,
    authority: Authority,
    members: BTreeMap<NodeId, Member>,
    joint: Option<Member>,
    settings_for_new_nodes: String,
    _lock: File,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// These have a new folder.
    pub enrolled: Vec<NodeId>,
    /// These have new credentials or a new list of members, to be copied over the ones that they have.
    pub updated: Vec<NodeId>,
    /// The sensors among those that have a new position. Each signs its position into its alerts.
    pub moved: Vec<NodeId>,
    /// Decrees that tell the nodes already in the field of the new keys.
    pub announcements: Vec<PathBuf>,
}

/// What a change of keys leaves to be published.
pub struct NewKeys {
    pub announcement: PathBuf,
    pub revocation: PathBuf,
}

/// What goes into every node's folder.
struct Register {
    roster: Roster,
    revocations: Vec<Decree>,
    list: Vec<u8>,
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
        ensure_private(&path)?;
        let authority = Authority::load(&path)?;
        let lock = File::open(&path)?;
        lock.lock()?;
        let members = read_members(&folder.join(MEMBERS))?.into_iter().map(|member| (member.node, member)).collect();
        let settings_for_new_nodes = include_str!("node.toml").to_owned();
        let joint = joint::read(folder, &authority)?;
        Ok(Self { folder: folder.to_owned(), authority, members, joint, settings_for_new_nodes, _lock: lock })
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

    pub fn members_file(&self) -> PathBuf {
        self.folder.join(MEMBERS)
    }

    pub fn give_new_nodes_these_settings(&mut self, text: String) {
        self.settings_for_new_nodes = text;
    }

    /// Enrols those that are new, and takes only a position and a name from the rest. So a list can be run again as it grows.
    pub fn enrol(&mut self, wanted: &[Member]) -> Result<Changes> {
        let mut members = self.members.clone();
        for new in wanted {
            let member = members.entry(new.node).or_insert_with(|| new.clone());
            ensure!(
                !(new.is_leaf && new.issuer),
                "node {} is a leaf, which cannot issue tasks; nothing was changed",
                new.node
            );
            if (member.kind(), member.issuer) != (new.kind(), new.issuer) {
                let tasks = if member.issuer { "issues tasks" } else { "issues no tasks" };
                bail!("node {} is already enrolled as a {} that {tasks}; nothing was changed", new.node, member.kind());
            }
            member.position = new.position.or(member.position);
            member.name = new.name.clone().or(member.name.take());
        }
        self.save(members)
    }

    /// Makes a folder for the successor of a lost node. Its data folder has no mark, so the successor knows that
    /// messages may have been delivered before it.
    pub fn replace(&mut self, node: NodeId) -> Result<Changes> {
        let member = self.member(node)?;
        let data = self.folder_of(node).join(Settings::default().data);
        ensure!(!data.exists(), "{} is in the way; move it aside, since it may hold messages", data.display());
        let mut changes = match member.is_vacant() {
            true => self.save_member(Member { generation: next_generation(&member)?, ..member })?,
            false => Changes::default(),
        };
        let member = self.member(node)?;
        // An earlier try may have saved the list and been cut short, or this folder may be from a backup.
        let announcement = self.write_decree(Ruling::Announce(self.certify(&member, member.generation)))?;
        if member.generation > 0 {
            changes.announcements = vec![announcement];
        }
        self.write_identity(&member, &self.register(&self.members)?)?;
        if member.is_leaf {
            leaf::remove_store(&self.folder_of(node))?;
        } else {
            self.write_settings(node)?;
            create_data_folder(&data)?;
        }
        changes.updated.retain(|&other| other != node);
        Ok(Changes { enrolled: vec![node], ..changes })
    }

    /// Writes the announcement of a node's present keys. Enrolment writes none for a fleet's first nodes.
    pub fn announce(&self, node: NodeId) -> Result<PathBuf> {
        let member = self.member(node)?;
        ensure!(!member.is_vacant(), "node {node} is revoked, so it has no keys to announce");
        self.write_decree(Ruling::Announce(self.certify(&member, member.generation)))
    }

    /// Gives a node the next generation of keys. Its data folder stays as it is.
    pub fn rotate_keys(&mut self, node: NodeId) -> Result<NewKeys> {
        let member = self.member(node)?;
        ensure!(!member.is_vacant(), "node {node} is revoked; for a successor, use `embermesh enrol --replace {node}`");
        let rotated = Member { generation: next_generation(&member)?, ..member.clone() };
        let decrees = self.write_key_decrees(&member, &rotated)?;
        self.save_member(rotated)?;
        Ok(decrees)
    }

    /// Ends all of a node's keys, and those up to `generation` if the list is behind. Its number then stands empty.
    pub fn revoke(&mut self, node: NodeId, generation: u16) -> Result<NewKeys> {
        let member = self.member(node)?;
        let generation = generation.max(member.generation);
        let member = Member { generation, revoked: Some(generation), ..member };
        let decrees = self.write_key_decrees(&member, &member)?;
        self.save_member(member)?;
        Ok(decrees)
    }

    /// Writes the decrees that end a member's keys and announce its next. The list of revoked keys has it as it is `afterwards`.
    fn write_key_decrees(&self, member: &Member, afterwards: &Member) -> Result<NewKeys> {
        let members = || {
            self.joint
                .iter()
                .chain(self.members.values())
                .map(|one| if one.node == member.node { afterwards } else { one })
        };
        let rotated =
            |it: &Member| Some((it.node, it.generation.checked_sub(1).filter(|&old| Some(old) > it.revoked)?));
        let all = Revocations {
            ended: members().filter_map(|it| Some((it.node, it.revoked?))).collect(),
            rotated: members().filter_map(rotated).collect(),
        };
        let decree = self.authority.decree(Ruling::Revoke { node: member.node, up_to_generation: member.generation });
        Ok(NewKeys {
            announcement: self.write_decree(Ruling::Announce(self.certify(member, next_generation(member)?)))?,
            revocation: self.write_decree_file(&DecreeFile { decree, list: self.authority.list(all) })?,
        })
    }

    fn save_member(&mut self, member: Member) -> Result<Changes> {
        let mut members = self.members.clone();
        members.insert(member.node, member);
        self.save(members)
    }

    /// The list is written last, so an interrupted enrolment is finished by repeating it.
    fn save(&mut self, members: BTreeMap<NodeId, Member>) -> Result<Changes> {
        let mut changes = Changes::default();
        if members == self.members {
            return Ok(changes);
        }
        let register = self.register(&members)?;
        let has_new_keys =
            |member: &Member| self.members.get(&member.node).is_none_or(|old| old.generation != member.generation);
        // Every node holds the posts' certificates, and posts hold everyone's.
        let posts_changed = members.values().any(|member| member.role == Role::Post && has_new_keys(member));
        let has_moved = |it: &Member| self.members.get(&it.node).is_some_and(|old| old.position != it.position);
        let has_new_list = |it: &Member| match it.role {
            Role::Post | Role::Truck => true,
            Role::Sensor => has_moved(it),
            Role::Drone => false,
        };
        let is_concerned = |it: &&Member| !it.is_vacant() && (posts_changed || has_new_list(it) || has_new_keys(it));
        let mut concerned = Vec::new();
        for member in members.values().filter(is_concerned) {
            match member.is_leaf.then(|| leaf::image(&self.authority, member, &register)) {
                Some(Err(no_room)) if has_new_keys(member) || has_moved(member) => return Err(no_room),
                // It keeps its old image, and learns of the posts' new keys from their announcements.
                Some(Err(_)) => {}
                _ => concerned.push(member),
            }
        }
        let writers = ThreadPoolBuilder::new().num_threads(WRITERS).build()?;
        writers.install(|| concerned.par_iter().try_for_each(|member| self.write_folder(member, &register)))?;
        for member in concerned {
            if has_new_keys(member) && !self.members.is_empty() {
                let certificate = self.certify(member, member.generation);
                changes.announcements.push(self.write_decree(Ruling::Announce(certificate))?);
            }
            let was_enrolled = self.members.contains_key(&member.node);
            if was_enrolled { &mut changes.updated } else { &mut changes.enrolled }.push(member.node);
            changes.moved.extend((member.role == Role::Sensor && has_moved(member)).then_some(member.node));
        }
        replace_file(&self.members_file(), &register.list)?;
        self.members = members;
        Ok(changes)
    }

    /// A rotation's revocation is left out, since it must not come before the node has its new keys.
    fn register(&self, members: &BTreeMap<NodeId, Member>) -> Result<Register> {
        let certificates =
            members.values().flat_map(|it| (0..=it.generation).map(|generation| self.certify(it, generation)));
        let revocation =
            |it: &Member| Some(self.authority.decree(Ruling::Revoke { node: it.node, up_to_generation: it.revoked? }));
        Ok(Register {
            roster: certificates.collect(),
            revocations: members.values().filter_map(revocation).collect(),
            list: member::to_csv(members.values())?,
        })
    }

    fn certify(&self, member: &Member, generation: u16) -> Certificate {
        match member.is_leaf {
            true => self.authority.certify_leaf(member.node, generation),
            false => self.authority.certify(member.node, member.role, member.issuer, generation),
        }
    }

    fn write_decree(&self, ruling: Ruling) -> Result<PathBuf> {
        self.write_decree_file(&DecreeFile { decree: self.authority.decree(ruling), list: Vec::new() })
    }

    fn write_decree_file(&self, file: &DecreeFile) -> Result<PathBuf> {
        let (folder, path) = (self.folder.join(DECREES), self.path_of(&file.decree.ruling));
        fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        file.save(&path)?;
        Ok(path)
    }

    fn path_of(&self, ruling: &Ruling) -> PathBuf {
        self.folder.join(DECREES).join(match ruling {
            Ruling::Revoke { node, up_to_generation } => format!("revoke-{node}-{up_to_generation}"),
            Ruling::Announce(certificate) => format!("announce-{}-{}", certificate.node, certificate.generation),
        })
    }

    fn write_folder(&self, member: &Member, register: &Register) -> Result<()> {
        self.write_identity(member, register)?;
        if self.members.contains_key(&member.node) {
            return Ok(());
        } else if member.is_leaf {
            return leaf::write_store(&self.folder_of(member.node));
        }
        self.write_settings(member.node)?;
        let data = self.folder_of(member.node).join(Settings::default().data);
        if data.exists() { Ok(()) } else { mark_data_folder(&data) }
    }

    fn write_identity(&self, member: &Member, register: &Register) -> Result<()> {
        let Register { roster, revocations, list } = register;
        let (folder, names) = (self.folder_of(member.node), Settings::default());
        fs::create_dir_all(&folder).with_context(|| folder.display().to_string())?;
        if member.is_leaf {
            return leaf::write_image(&folder, &leaf::image(&self.authority, member, register)?);
        }
        let mut credentials = self.authority.enrol(member.node, member.role, member.issuer, member.generation, roster);
        let mut decrees = revocations.clone();
        if let Some(joint) = &self.joint {
            credentials = self.authority.give_joint_key(&credentials, joint.generation);
            // It delivers messages for any post from its first start, so their sources must hear that it is to be asked.
            let announcement = Ruling::Announce(self.certify(member, member.generation));
            let is_added_now = !self.members.is_empty() && !self.members.contains_key(&member.node);
            if member.role == Role::Post && (is_added_now || self.path_of(&announcement).exists()) {
                decrees.push(self.authority.decree(announcement));
            }
        }
        credentials.with_decrees(decrees).save(&folder.join(names.credentials))?;
        // Whoever captures a node that has no crew must not learn where the others stand.
        match member.role {
            Role::Post | Role::Truck => replace_file(&folder.join(names.members), list),
            Role::Sensor if member.position.is_some() => {
                replace_file(&folder.join(names.members), &member::to_csv([member].into_iter())?)
            }
            Role::Sensor | Role::Drone => Ok(()),
        }
    }

    fn write_settings(&self, node: NodeId) -> Result<()> {
        let path = self.folder_of(node).join(SETTINGS);
        if path.exists() { Ok(()) } else { replace_file(&path, self.settings_for_new_nodes.as_bytes()) }
    }
}

fn next_generation(member: &Member) -> Result<u16> {
    member.generation.checked_add(1).context("its keys cannot be changed any more times")
}

fn replace_file(path: &Path, content: &[u8]) -> Result<()> {
    Draft::holding(path, 0o666, content).and_then(Draft::keep).with_context(|| path.display().to_string())
}
