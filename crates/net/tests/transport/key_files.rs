use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, UNIX_EPOCH};

use ringkeep_core::Lineage;
use ringkeep_net::{Authority, Identity, Invitation, KeyFileError, Terms};

use crate::ring::FOR_EVER;

#[test]
fn files_are_private_and_hold_only_their_own_secret() {
    let folder = tempfile::tempdir().unwrap();
    let paths = ["authority", "invitation", "node"].map(|name| folder.path().join(name));
    let expires = Some(UNIX_EPOCH + Duration::from_secs(2_000_000_000));
    let terms = Terms { replicas: 5, lineage: Some(Lineage(u64::MAX)), expires };
    Authority::found(7).save(&paths[0]).unwrap();
    Authority::load(&paths[0]).unwrap().invite(terms).save(&paths[1]).unwrap();
    let invitation = Invitation::load(&paths[1]).unwrap();
    let key = Identity::create(&paths[2], &invitation).unwrap().key();

    let identity = Identity::load(&paths[2]).unwrap();
    assert_eq!(invitation.terms(), terms);
    assert_eq!((identity.key(), identity.replicas(), identity.lineage()), (key, 5, terms.lineage));
    assert!(!identity.is_admitted());
    let texts = paths.each_ref().map(|path| fs::read_to_string(path).unwrap());
    for (path, text) in paths.iter().zip(&texts) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let file: serde_json::Value = serde_json::from_str(text).unwrap();
        let secret = file["content"]["secret"].as_str().unwrap();
        assert_eq!(texts.iter().filter(|text| text.contains(secret)).count(), 1);
    }
}

#[test]
fn an_invitation_survives_being_mailed_but_not_being_changed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("invitation");
    Authority::found(3).invite(FOR_EVER).save(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    let load = |text: &str| {
        fs::write(&path, text).unwrap();
        Invitation::load(&path).map(|invitation| invitation.terms())
    };
    assert_eq!(load(&format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap(), FOR_EVER);
    assert!(matches!(Authority::load(&path), Err(KeyFileError::WrongKind { .. })));
    assert!(matches!(load(&text[..200]), Err(KeyFileError::Damaged { .. })));
    assert!(matches!(
        load(&text.replace("\"replicas\": 3", "\"replicas\": 1")),
        Err(KeyFileError::Damaged { .. })
    ));
    assert!(matches!(
        load(&text.replace("\"version\": 1", "\"version\": 2")),
        Err(KeyFileError::Version { .. })
    ));
}
