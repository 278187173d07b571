//! Why a node cannot start, or cannot go on.

use std::io;
use std::path::{Path, PathBuf};

use ringkeep_core::Stop;
use ringkeep_net::{Authority, KeyFileError, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Key(#[from] KeyFileError),
    #[error("{} is in use by another ringkeep process; stop it, or choose another folder", .0.display())]
    Locked(PathBuf),
    #[error("{} is not empty; a ring is founded in a new folder", .0.display())]
    NotEmpty(PathBuf),
    #[error("{} holds files that are not a node's; choose an empty folder", .0.display())]
    Foreign(PathBuf),
    #[error("{} has disk format {found}, and this version reads formats up to {known}; upgrade ringkeep", path.display())]
    Format { path: PathBuf, found: u32, known: u32 },
    #[error(
        "{} has not joined a ring: give it --invite FILE and --join ADDR, or found a ring with `ringkeep init`",
        .0.display()
    )]
    NotJoined(PathBuf),
    #[error("{} belongs to another ring than the invitation; choose an empty folder to join that one", .0.display())]
    OtherRing(PathBuf),
    #[error("no authority of its ring has signed the node key in {}; join again with an empty folder", .0.display())]
    NotSigned(PathBuf),
    #[error("the node in {} has left the ring; to join again, start with an empty folder{}", .0.display(), key_warning(.0))]
    Left(PathBuf),
    #[error("the node in {} holds ranges, so it cannot be a gateway; use `ringkeep leave` and an empty folder", .0.display())]
    NotAGateway(PathBuf),
    #[error("the node in {} belongs to an archive already, and founds no other", .0.display())]
    Founded(PathBuf),
    #[error("cannot leave the permit to found: {0}; it needs a /dev/shm that this account can write to")]
    Permit(io::Error),
    #[error("cannot listen for peers on {addr}: {cause}; choose another address with --listen")]
    Listen { addr: String, cause: io::Error },
    #[error("{seed} refused this node: {refusal}")]
    Refused { seed: String, refusal: Refusal },
    #[error(transparent)]
    Stopped(Stop),
}

fn key_warning(data: &Path) -> &'static str {
    match data.join(Authority::FILE).exists() {
        true => ". Keep this one until `ringkeep authority backup` has copied its authority key",
        false => "",
    }
}

impl Error {
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Error {
        |cause| Error::File { path: path.to_owned(), cause }
    }
}
