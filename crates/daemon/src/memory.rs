//! How much memory the node and its services may plan on: the least of the machine's, its control groups' and its own limits.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// For what does not grow with the backlog: the program, its links, and requests and commits that are under way.
const KEPT_BACK_BYTES: u64 = 40 << 20;

pub fn budget_bytes() -> u64 {
    let machine = rustix::system::sysinfo();
    let machine_bytes = (machine.totalram as u64).saturating_mul(machine.mem_unit.into());
    // The allocator reserves address space that it never uses, so half of a limit on that is all that can be had.
    let limits = [getrlimit(Resource::As).current.map(|bytes| bytes / 2), getrlimit(Resource::Data).current];
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let least = limits
        .into_iter()
        .flatten()
        .chain(group_limits(Path::new("/sys/fs/cgroup"), &groups))
        .fold(machine_bytes, u64::min);
    least.saturating_sub(KEPT_BACK_BYTES).max(least / 4)
}

/// The limits of the control groups that `memberships` names, and of those above them, in either version's layout.
fn group_limits(root: &Path, memberships: &str) -> Vec<u64> {
    let groups = memberships.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", path] => Some((root.to_owned(), path, "memory.max")),
        [_, "memory", path] => Some((root.join("memory"), path, "memory.limit_in_bytes")),
        _ => None,
    });
    let files = groups.flat_map(|(mount, path, name)| {
        Path::new(path.trim_start_matches('/')).ancestors().map(move |group| mount.join(group).join(name))
    });
    files.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_of_a_group_or_of_any_above_it_is_found() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("system.slice/node.service/memory.max", "max\n"),
            ("system.slice/memory.max", "160000000\n"),
            ("user.slice/memory.max", "1\n"),
            ("memory/box/memory.limit_in_bytes", "90000000\n"),
        ] {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), limit).unwrap();
        }
        assert_eq!(group_limits(root.path(), "0::/system.slice/node.service\n"), [160_000_000]);
        assert_eq!(group_limits(root.path(), "5:cpu:/user.slice\n4:memory:/box\n"), [90_000_000]);
    }
}
