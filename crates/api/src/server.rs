#![allow(unused_variables)]
use std::net::SocketAddr;

use crate::Args;

#[derive(Debug, thiserror::Error)]
pub enum StartError {}

/// The client ports, bound but not yet answering.
pub struct Server {}

impl Server {
    /// Checks the flags and binds the ports. Call it before the node starts, so that a mistake costs nothing.
    pub fn bind(args: &Args) -> Result<Server, StartError> {
        Ok(Server {})
    }

    pub fn http_addr(&self) -> Option<SocketAddr> {
        None
    }

    pub fn resp_addr(&self) -> Option<SocketAddr> {
        None
    }

    /// Serves clients until `stop` resolves, then gives replies under way a moment to go out.
    pub async fn serve(self, node: ringkeep_node::Handle, stop: impl Future<Output = ()>) {
        stop.await
    }
}
