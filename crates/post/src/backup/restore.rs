//! Puts a backup back. Nothing is touched until all of it is here and sound.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path};

use anyhow::{Context, Result, bail, ensure};
use embermesh_store::{Away, BackupMark, LOST_NAME, Snapshot, salvage};

use super::swap::{Owner, Swap};
use super::{Folders, Half, MANIFEST_NAME, Manifest, hash_of, make_way};

impl Folders<'_> {
    /// Fills each folder that holds no whole store, and each that is `to_replace`. Returns those that now hold the backup.
    pub fn restore(&self, from: &Path, to_replace: &[Half]) -> Result<(Vec<Half>, Manifest)> {
        self.ensure_apart()?;
        let manifest = fs::read(from.join(MANIFEST_NAME)).context("it is no backup, or not a whole one")?;
        let manifest: Manifest = serde_json::from_slice(&manifest).context("its manifest is damaged")?;
        ensure!(manifest.fleet == self.credentials.fleet_name(), "it is a backup from another fleet");
        ensure!(manifest.node == self.credentials.certificate().node, "it is a backup of node {}", manifest.node);
        let (mut restored, mut to_fill, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        for &half in Half::ALL {
            // The card would hide the restore once it was mounted.
            if let Err(away @ Away::Unmounted { .. }) = self.site(half)?.look() {
                bail!(away);
            }
            let (swap, is_saved) = (Swap::lock(self.of(half))?, manifest.files_of(half).next().is_some());
            let is_due = to_replace.contains(&half) || swap.is_half_done();
            ensure!(is_saved || !is_due, "it lacks the folder `{half}`");
            if is_due || (is_saved && Snapshot::take(&swap.folder)?.is_empty()) {
                restored.push(half);
                to_fill.push((half, swap));
            } else {
                // A run that was stopped may have got this far.
                restored.extend(BackupMark::find(&swap.folder)?.filter(|it| it.is_of(&manifest.made_at)).map(|_| half));
                kept.push(swap);
            }
        }
        ensure!(!restored.is_empty(), "both folders hold a store; to go back all the same, give --replace data,post");
        for (half, swap) in &to_fill {
            manifest.stage(&from.join(half.name()), *half, &swap.clear_stage()?)?;
        }
        to_fill.iter().try_for_each(|(half, swap)| swap.finish_stage(self.owner_of(*half, &manifest)))?;
        // Neither folder is new while the post could still run on the other's old store.
        to_fill.iter().try_for_each(|(_, swap)| swap.begin())?;
        // The node's store goes last, or it could accept messages that the repeat of a stopped restore would replace.
        to_fill.iter().rev().try_for_each(|(_, swap)| swap.finish())?;
        Ok((restored, manifest))
    }

    /// The node's user, unless that is root. A new card or folder is root's, and a new machine may number its users afresh.
    fn owner_of(&self, half: Half, manifest: &Manifest) -> Option<Owner> {
        let is_a_user = |&(user, _): &Owner| user != 0;
        let owner = |path: &Path| path.metadata().ok().map(|facts| (facts.uid(), facts.gid())).filter(is_a_user);
        let folder = self.of(half);
        let others = [self.of(Half::Data), self.of(Half::Post), folder.join(".."), self.node.credentials.clone()];
        let likely = || others.iter().find_map(|path| owner(path)).or(manifest.owner);
        owner(&folder).or_else(|| likely().filter(|_| manifest.owner.as_ref().is_none_or(is_a_user)))
    }
}

impl Manifest {
    /// Each with its path in that folder, and its hash.
    fn files_of(&self, half: Half) -> impl Iterator<Item = (&Path, &String)> {
        self.files.iter().filter_map(move |(path, hash)| Some((path.strip_prefix(half.name()).ok()?, hash)))
    }

    /// It takes only the bytes of the files that it lists, so neither a medium's modes nor its stray files come along.
    fn stage(&self, from: &Path, half: Half, stage: &Path) -> Result<()> {
        for (inner, hash) in self.files_of(half) {
            ensure!(inner.components().all(|it| matches!(it, Component::Normal(_))), "its manifest is damaged");
            let damaged = || format!("its {half}/{} is missing or damaged", inner.display());
            let (file, copy) = (File::open(from.join(inner)).with_context(damaged)?, make_way(stage, inner)?);
            salvage(&file, file.metadata()?.len(), &copy)
                .with_context(|| format!("cannot write {}", copy.display()))?;
            ensure!(hash_of(&copy)? == *hash, damaged());
        }
        // Release 0.7.0 left no mark in its backups.
        BackupMark::put(stage, &self.made_at)?;
        // Or the node would wait for the store that it last had.
        Ok(File::create(stage.join(LOST_NAME)).map(drop)?)
    }
}
