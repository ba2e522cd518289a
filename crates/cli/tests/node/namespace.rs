//! Lets a test mount disks and make network interfaces that nothing else can see. It needs `unshare` and `ip`.

use std::env;
use std::path::Path;
use std::process::Command;

const INSIDE: &str = "EMBERMESH_TEST_IN_NAMESPACES";

/// Runs the named test again in namespaces of its own. Returns true in that run, and false once it has passed.
pub fn is_inside(test: &str) -> bool {
    if env::var_os(INSIDE).is_some() {
        sh(Path::new("/"), "ip link set lo up");
        return true;
    }
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--mount", "--net"]).arg(env::current_exe().unwrap()).args([test, "--exact"]);
    let output = again.env(INSIDE, "1").output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("ok. 1 passed"), "{said}");
    false
}

#[track_caller]
pub fn sh(folder: &Path, script: &str) {
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap());
    let status = Command::new("sh").args(["-ec", script]).current_dir(folder).env("PATH", path).status().unwrap();
    assert!(status.success(), "`{script}` failed");
}
