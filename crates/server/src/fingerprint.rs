//! Tells the Python client whether a table is the batch that a cluster already has.
//!
//! Standard input has a [`Target`] as one line of JSON, and then the table. Standard output gets
//! the fingerprint that a node would give its rows.

use std::io::{self, BufRead, Read};

use stratus_http::batch::{Target, fingerprint};

pub fn run() -> anyhow::Result<()> {
    let (mut input, mut line, mut body) = (io::stdin().lock(), String::new(), Vec::new());
    input.read_line(&mut line)?;
    input.read_to_end(&mut body)?;
    let target: Target = serde_json::from_str(&line)?;
    println!("{:016x}", fingerprint(&target, body.into())?);
    Ok(())
}
