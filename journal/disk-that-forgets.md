# A disk that forgets

**Problem.** On a tmpfs, or under a Raspberry Pi's read-only root, every sync succeeds. The overlay is the worst case: each boot brings back the folder that enrolment made, so the node does not even see a lost disk.
In a trial a sensor accepted 20 readings, none arrived after a reboot, and nothing was reported. A position or a record there makes an application forget what it ran.

**Chosen.** Refuse such a folder, unless `volatile = true` or `EMBERMESH_VOLATILE=1` asks for it. A warning would save no message. `Site` makes the check last, because the bare mount point of a late card is in memory too, and must be waited for.

The variable exists because a position has no settings file. `run` sets it for its nodes, and not the key, so that it can still drive older binaries. `.cargo/config.toml` and the Python tests set it too, so it is also set under `cargo run`.

**Telling an overlay in memory from one on a disk.** Containers have the second kind, and must not be refused.

| option | verdict |
| --- | --- |
| Follow `upperdir=` in `mountinfo`. | The path may be relative, and is out of reach in a container or after an initramfs. |
| Match the overlay's `statfs` with a mounted tmpfs. | The same: that tmpfs need not be mounted any more. |
| Look at the size of the overlay's root. | A multiple of 20 with no blocks is a tmpfs, but also one XFS folder in 20. |
| `FIEMAP` or `FALLOC_FL_ZERO_RANGE` fails. | So it does on UBIFS and JFFS2, where routers keep their overlays. |
| Make a folder, and see whether it has 40 bytes and no blocks. | **Chosen.** From memory of their sources, an empty one has 6 bytes on XFS, 0 on btrfs, 160 on UBIFS and a block on ext4 and F2FS. Only tmpfs, ramfs and ext4 were tried. |

The probe is made only on an overlay. A ramfs shows in `statfs` by having no blocks. **Not noticed:** a file system on zram or another block device in memory, and a container's layer that is thrown away with it.

## A run as root

One run as root left segments that the service could not open, and its error named no file. Giving each new file the folder's owner would refuse nobody, but root would then `chown` paths that the service's user controls.
So root is refused on another user's folder, and the error for a closed segment names it and its owner. A folder whose tag is root's is let through: that node already runs as root, and an upgrade must not stop it.

That missed file systems that give every file one owner, as FAT does with `uid=`. Root's tag is not root's there, so a node that ran under 0.4.0 was refused after the upgrade, and `chown` could not help.
Root is now refused only if a new file would be its own. This was tried with `bindfs --force-user`, since the machine had no FAT.

## `RequiresMountsFor`

With it, a mount that fails once fails the unit's start job, and `Restart=` does not apply. The node waits for a listed disk by itself, so the unit is now only ordered after the mount. By the manual, `StateDirectory=` still requires
the mounts down to `/var/lib/embermesh`, so a card belongs on `data`. None of this was run under systemd.
