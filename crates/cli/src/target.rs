//! What the commands that talk to a running node have in common.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use embermesh_client::json::Problem;
use embermesh_client::tls::{self, Authorities};
use embermesh_client::{Address, Client, Error};
use serde::Serialize;

pub const DEFAULT_SOCKET: &str = "/run/embermesh/api.sock";

/// `EX_TEMPFAIL`, which tells a script that the same command can succeed later.
const TRY_AGAIN: u8 = 75;

#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct Target {
    /// The node's Unix socket
    #[arg(long, short, value_name = "PATH", env = "EMBERMESH_SOCKET", default_value = DEFAULT_SOCKET)]
    socket: PathBuf,
    /// Connect over TCP instead; write https://HOST:PORT for TLS
    #[arg(long, value_name = "HOST:PORT", requires = "token_file")]
    tcp: Option<String>,
    /// The file that holds the token for --tcp
    #[arg(long, value_name = "PATH", requires = "tcp")]
    token_file: Option<PathBuf>,
    /// The PEM certificates that vouch for an https:// node [default: the system's]
    #[arg(long, value_name = "PATH", requires = "tcp")]
    authorities: Option<PathBuf>,
    /// Print JSON, one value a line
    #[arg(long)]
    json: bool,
}

impl Target {
    pub fn run(&self, command: impl AsyncFnOnce(Client) -> Result<()>) -> Result<ExitCode> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let Err(failure) = runtime.block_on(command(Client::new(self.address()?))) else {
            return Ok(ExitCode::SUCCESS);
        };
        if failure.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return Ok(ExitCode::FAILURE);
        }
        let Some(error) = failure.downcast_ref::<Error>() else { return Err(failure) };
        let problem = Problem { message: format!("{failure:#}"), ..error.problem() };
        if self.json {
            self.print(&problem, String::new)?;
        }
        eprintln!("error: {}{}", problem.message, if problem.retry { "; try again later" } else { "" });
        Ok(if problem.retry { ExitCode::from(TRY_AGAIN) } else { ExitCode::FAILURE })
    }

    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Prints the value as JSON or as text, whichever was asked for.
    pub fn print(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text() };
        Ok(write_out((line + "\n").as_bytes())?)
    }

    fn address(&self) -> Result<Address> {
        let (Some(address), Some(path)) = (&self.tcp, &self.token_file) else {
            return Ok(Address::Unix(self.socket.clone()));
        };
        let token = fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let token = token.trim_start_matches('\u{feff}').trim().to_owned();
        let (scheme, rest) = address.split_once("://").unwrap_or(("http", address));
        let host_and_port = rest.trim_end_matches('/').to_owned();
        match (scheme.to_lowercase().as_str(), &self.authorities) {
            ("http", None) => Ok(Address::Tcp { host_and_port, token }),
            ("https", path) => {
                let authorities = path.as_deref().map_or_else(|| Ok(Authorities::of_system()), Authorities::load)?;
                Ok(Address::Tls { host_and_port, token, connector: tls::connector(authorities, None) })
            }
            _ => bail!("for TLS, write --tcp https://{host_and_port}"),
        }
    }
}

/// Unlike `stdout`, this holds nothing back, and fails if the output is not open for writing.
pub fn write_out(bytes: &[u8]) -> io::Result<()> {
    File::from(io::stdout().as_fd().try_clone_to_owned()?).write_all(bytes)
}
