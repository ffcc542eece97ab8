//! The cluster folder: the secrets that make a set of nodes and clients one cluster.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use stratus_rpc::Authority;

const CERTIFICATE: &str = "ca.pem";
const KEY: &str = "ca.key";
const TOKEN: &str = "token";
/// Where launchers list the nodes.
const NODES: &str = "nodes.json";
/// The shortest administrator token. It is checked because operators may write the token by hand.
const MIN_TOKEN_LENGTH: usize = 16;

/// Creates the folder's missing files. It never replaces the authority, which would lock out nodes.
pub fn init(dir: &Path, domains: &[String]) -> Result<()> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(dir)
        .with_context(|| format!("cannot make {}", dir.display()))?;
    if !has(dir, CERTIFICATE)? {
        make_authority(dir, domains)?;
    }
    if !has(dir, TOKEN)? {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).map_err(|error| anyhow!("no randomness: {error}"))?;
        write_draft(dir, TOKEN, &hex::encode(secret), 0o600)?;
        publish(dir, TOKEN)?;
    }
    Ok(())
}

/// Both drafts are written before either gets its name. So a key with no certificate is from an
/// interrupted call only if the certificate's draft is there.
fn make_authority(dir: &Path, domains: &[String]) -> Result<()> {
    if has(dir, KEY)? && has(dir, &draft(CERTIFICATE))? {
        return publish(dir, CERTIFICATE);
    }
    for name in [KEY, NODES] {
        ensure!(
            !has(dir, name)?,
            "{} has a cluster's {name}, but not its {CERTIFICATE}. Put {CERTIFICATE} and {KEY} back \
             from any copy of this folder, since new ones would lock out that cluster's nodes. For \
             a new cluster, choose another folder",
            dir.display()
        );
    }
    let authority = Authority::generate_for(domains)?;
    for domain in domains {
        ensure!(authority.may_vouch_for(domain)?, "{domain:?} is not a domain, like lab.example");
    }
    write_draft(dir, KEY, &authority.key_pem, 0o600)?;
    write_draft(dir, CERTIFICATE, &authority.certificate_pem, 0o644)?;
    publish(dir, KEY)?;
    publish(dir, CERTIFICATE)
}

/// Whether the name is taken, even by a link to a disk that is away.
fn has(dir: &Path, name: &str) -> Result<bool> {
    match dir.join(name).symlink_metadata() {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).context(format!("cannot look for {}", dir.join(name).display())),
    }
}

/// The cluster's identity.
pub fn authority(dir: &Path) -> Result<Authority> {
    Ok(Authority { certificate_pem: read(dir, CERTIFICATE)?, key_pem: read(dir, KEY)? })
}

/// The open folder, and its `DEVICE:INODE`, which no other folder gets while this one is open.
pub fn open(dir: &Path) -> Result<(File, String)> {
    let folder = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
    let metadata = folder.metadata()?;
    Ok((folder, format!("{}:{}", metadata.dev(), metadata.ino())))
}

/// The administrator's bearer token.
pub fn token(dir: &Path) -> Result<String> {
    let token = read(dir, TOKEN)?.trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH,
        "{} is short enough to guess. Give it {MIN_TOKEN_LENGTH} random characters or more, or \
         delete it and run `stratus-node init` on its folder",
        dir.join(TOKEN).display()
    );
    Ok(token)
}

fn read(dir: &Path, name: &str) -> Result<String> {
    fs::read_to_string(dir.join(name)).with_context(|| {
        format!(
            "cannot read {}; --cluster takes a folder made by `stratus-node init`, or a copy of it",
            dir.join(name).display()
        )
    })
}

fn draft(name: &str) -> String {
    format!("{name}.draft")
}

fn write_draft(dir: &Path, name: &str, content: &str, mode: u32) -> Result<()> {
    let path = dir.join(draft(name));
    let attempt = || {
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(&path)?;
        file.write_all(content.as_bytes())?;
        file.sync_all()?;
        File::open(dir)?.sync_all()
    };
    attempt().with_context(|| format!("cannot write {}", dir.join(name).display()))
}

/// Gives a draft its name.
fn publish(dir: &Path, name: &str) -> Result<()> {
    fs::rename(dir.join(draft(name)), dir.join(name))
        .and_then(|()| File::open(dir)?.sync_all())
        .with_context(|| format!("cannot write {}", dir.join(name).display()))
}
