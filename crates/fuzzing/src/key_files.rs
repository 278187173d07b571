//! Invitations, authority keys and node keys.

use ringkeep_net::{Authority, Identity, Invitation, Terms};

pub fn seeds() -> Vec<Vec<u8>> {
    let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::found(7));
    let paths = ["invitation", "authority", "node"].map(|name| folder.path().join(name));
    authority.invite(Terms { replicas: 7, lineage: None, expires: None }).save(&paths[0]).unwrap();
    authority.save(&paths[1]).unwrap();
    Identity::found(&paths[2], &authority).unwrap();
    paths.map(|path| std::fs::read(path).unwrap()).into()
}

/// No file passes for two kinds, and every refusal names the file.
pub fn feed(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path();
    std::fs::write(path, input).unwrap();
    let errors = [Invitation::load(path).err(), Authority::load(path).err(), Identity::load(path).err()];
    assert!(errors.iter().flatten().count() >= 2);
    assert!(errors.iter().flatten().all(|error| error.to_string().contains(&*path.to_string_lossy())));
}
