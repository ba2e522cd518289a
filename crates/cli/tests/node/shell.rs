//! Runs commands as a user would.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

use crate::rig::BINARY;

/// `line` is split at spaces.
pub fn attempt(folder: &Path, line: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).current_dir(folder).env("XDG_STATE_HOME", folder.join("state"));
    command.env("EMBERMESH_SOCKET", "api.sock").output().unwrap()
}

/// What a command that must succeed printed.
#[track_caller]
pub fn run(folder: &Path, line: &str) -> String {
    let output = attempt(folder, line);
    assert!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().to_owned()
}

#[track_caller]
pub fn json(folder: &Path, line: &str) -> Value {
    serde_json::from_str(&run(folder, &format!("{line} --json"))).unwrap()
}

/// Asserts that a command fails, and says why.
#[track_caller]
pub fn fails(folder: &Path, line: &str, expected: &str) {
    let output = attempt(folder, line);
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "`{line}` said: {said}");
    assert!(said.contains(expected), "`{line}` should say {expected:?}, but said: {said}");
}
