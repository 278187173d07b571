//! Which of its limits a node has met, when it refuses a request as overloaded.

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Gate {
    #[error("the node's ports have no room for more")]
    Port,
    #[error("the node holds as many as it may")]
    InHand,
    #[error("too many wait their turn at the node")]
    Line,
    #[error("too many are writes of this key")]
    Key,
    #[error("the node is short of processor time")]
    Processor,
    #[error("the node's uplink is too full")]
    Uplink,
    #[error("the key's owner is too busy")]
    Orderer,
    #[error("the node has too many followers")]
    Followers,
}
