//! Passes TCP connections on, so that a node's client ports can stay on its own loopback.

use std::net::{SocketAddr, TcpListener};

use anyhow::{Context, Result};
use tokio::sync::oneshot;

use crate::http;
use crate::targets::Endpoint;

/// Stops when it is dropped. It has no access control.
pub struct Relay {
    _stop: oneshot::Sender<()>,
}

pub struct Listeners([TcpListener; 2]);

impl Listeners {
    pub fn bind(at: Endpoint) -> Result<Listeners> {
        let bind = |addr| TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr}"));
        Ok(Listeners([bind(at.http)?, bind(at.resp)?]))
    }

    /// Connections to `to` are made in the network namespace of the thread that calls this.
    pub fn relay(self, to: Endpoint) -> Result<Relay> {
        let (runtime, (stop, stopped)) = (http::runtime(), oneshot::channel());
        for (listener, to) in self.0.into_iter().zip([to.http, to.resp]) {
            let _context = runtime.enter();
            listener.set_nonblocking(true)?;
            runtime.spawn(pass_on(tokio::net::TcpListener::from_std(listener)?, to));
        }
        std::thread::spawn(move || runtime.block_on(stopped));
        Ok(Relay { _stop: stop })
    }
}

async fn pass_on(listener: tokio::net::TcpListener, to: SocketAddr) {
    while let Ok((mut client, _)) = listener.accept().await {
        tokio::spawn(async move {
            client.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut client, &mut http::connect(to).await?).await
        });
    }
}
