//! Fills a link with data, and times small calls on the control lane beside it.
//!
//!     saturate serve FOLDER ADDRESS
//!     saturate call FOLDER ADDRESS CONNECTIONS SECONDS
//!
//! The server leaves a new identity in FOLDER. The caller fetches 4 MB at a time, twice at once on
//! each connection, and prints one JSON line. `python -m bench.saturation` runs both on a capped link.

use std::error::Error;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{env, fs};

use bytes::Bytes;
use stratus_rpc::{Arrival, Authority, Config, Lane, Link};

type Outcome = Result<(), Box<dyn Error>>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let arguments = Vec::from_iter(env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["serve", folder, address] => serve(folder, address.parse()?).await,
        ["call", folder, address, connections, seconds] => {
            let time = Duration::from_secs(seconds.parse()?);
            call(folder, address.parse()?, connections.parse()?, time).await
        }
        _ => Err("see the top of saturate.rs for its usage".into()),
    }
}

async fn serve(folder: &str, address: SocketAddr) -> Outcome {
    let (authority, data) = (Authority::generate()?, Bytes::from(vec![7; 4_000_000]));
    fs::write(format!("{folder}/saturate.pem"), &authority.certificate_pem)?;
    fs::write(format!("{folder}/saturate.key"), &authority.key_pem)?;
    let (_link, mut arrivals) = Link::bind(&Config::new(address, authority, 1))?;
    println!("listening");
    while let Some(arrival) = arrivals.recv().await {
        if let Arrival::Request(request, responder) = arrival {
            responder.answer(if request.is_empty() { data.clone() } else { request });
        }
    }
    Ok(())
}

async fn call(folder: &str, to: SocketAddr, connections: usize, time: Duration) -> Outcome {
    let authority = Authority {
        certificate_pem: fs::read_to_string(format!("{folder}/saturate.pem"))?,
        key_pem: fs::read_to_string(format!("{folder}/saturate.key"))?,
    };
    let config = Config::new("0.0.0.0:0".parse()?, authority, 1);
    let (control, mut links, mut waits) = (Link::bind(&config)?.0, Vec::new(), Vec::new());
    control.call(to, Lane::Control, vec![1]).await?;
    for _ in 0..connections {
        let (link, _) = Link::bind(&config)?;
        for link in [link.clone(), link.clone()] {
            tokio::spawn(async move { while link.call(to, Lane::Bulk, vec![]).await.is_ok() {} });
        }
        links.push(link);
    }
    let start = Instant::now();
    while start.elapsed() < time {
        let sent = Instant::now();
        control.call(to, Lane::Control, vec![1; 2000]).await?;
        waits.push(sent.elapsed().as_secs_f64() * 1e3);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    waits.sort_by(f64::total_cmp);
    let bytes: u64 = links.iter().map(|link| link.traffic().received_bytes).sum();
    let mb_s = bytes as f64 / start.elapsed().as_secs_f64() / 1e6;
    let (median, max) = (waits[waits.len() / 2], waits[waits.len() - 1]);
    println!(r#"{{"mb_s": {mb_s:.1}, "median_ms": {median:.1}, "max_ms": {max:.1}}}"#);
    Ok(())
}
