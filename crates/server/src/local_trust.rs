//! Tells this account's clients which authority to trust at an address on this machine.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use stratus_rpc::Authority;

/// Writes the file that `python/stratus/client/trust.py` reads.
pub fn record(address: SocketAddr, authority: &Authority) -> io::Result<()> {
    let chosen = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    let state = chosen.or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    let authorities = state.ok_or(io::ErrorKind::NotFound)?.join("stratus/authorities");
    // Machines may share a home folder.
    let dir = authorities.join(stratus_node::host_name());
    fs::create_dir_all(&dir)?;
    let path = dir.join(format!("{}-{}.pem", address.ip(), address.port()));
    let draft = path.with_extension("new");
    fs::write(&draft, &authority.certificate_pem)?;
    fs::rename(draft, path)
}
