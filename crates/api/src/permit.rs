//! What one token may do, and how a token file says so.

use std::sync::{Arc, LazyLock};

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};
use ringkeep_core::{WRITER_LEN_MAX, Warrant, Write};

use crate::sequencer::Action;

const ESCAPED: &AsciiSet = &CONTROLS.add(b' ').add(b'%');

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Right {
    None,
    Read,
    Write,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Permit {
    pub right: Right,
    /// Recorded as the writer.
    pub name: Option<Box<str>>,
    /// With any, it reaches only the keys that begin with one, and nothing else on the node.
    pub prefixes: Vec<Vec<u8>>,
    /// Withdrawn once its token is gone, or has another permit.
    warrant: Warrant,
}

/// Why a confined token is refused.
#[derive(Debug, thiserror::Error)]
#[error("this token reaches only keys, and listings by prefix, that begin with {0}")]
pub(crate) struct Confined(String);

impl Permit {
    /// For a client that has no token.
    pub fn nameless(right: Right) -> &'static Arc<Permit> {
        static PERMITS: LazyLock<[Arc<Permit>; 3]> = LazyLock::new(|| {
            [Right::None, Right::Read, Right::Write].map(|right| {
                Arc::new(Permit { right, name: None, prefixes: Vec::new(), warrant: Warrant::default() })
            })
        });
        &PERMITS[right as usize]
    }

    /// From the words after a token. An error repeats none of them, as one may be part of the secret.
    pub fn parse<'a>(right: Right, words: impl Iterator<Item = &'a str>) -> Result<Permit, String> {
        let mut permit =
            Permit { right, name: None, prefixes: Vec::new(), warrant: Warrant::until_withdrawn() };
        for word in words {
            match word.split_once('=') {
                Some(("name", _)) if permit.name.is_some() => return Err("has two names".into()),
                Some(("name", name)) => permit.name = Some(parse_name(name)?),
                Some(("prefix", prefix)) => permit.prefixes.push(parse_prefix(prefix)?),
                _ => {
                    return Err(
                        "must be one token with no spaces, then any name=NAME and prefix=PREFIX".into()
                    );
                }
            }
        }
        Ok(permit)
    }

    /// Takes a key, or the prefix of a listing. A wider listing is refused and not narrowed, or an export would pass for whole.
    pub fn check(&self, key: &[u8]) -> Result<(), Confined> {
        if self.prefixes.is_empty() || self.prefixes.iter().any(|prefix| key.starts_with(prefix)) {
            return Ok(());
        }
        let prefixes = self.prefixes.iter().map(|prefix| percent_encode(prefix, ESCAPED).to_string());
        Err(Confined(prefixes.collect::<Vec<_>>().join(" or ")))
    }

    pub fn withdraw(&self) {
        self.warrant.withdraw();
    }

    pub fn is_withdrawn(&self) -> bool {
        self.warrant.is_withdrawn()
    }

    pub fn sign(&self, write: &mut Write) -> Result<(), Confined> {
        write.writer.clone_from(&self.name);
        write.warrant.clone_from(&self.warrant);
        self.check(&write.key)
    }

    pub fn admit(&self, action: &mut Action) -> Result<(), Confined> {
        match action {
            Action::Write(write) => self.sign(write),
            _ => self.check(action.key()),
        }
    }
}

fn parse_name(name: &str) -> Result<Box<str>, String> {
    let is_plain = name.chars().all(|it| it.is_alphanumeric() || "-_.@".contains(it));
    match is_plain && (1..=WRITER_LEN_MAX).contains(&name.len()) {
        true => Ok(name.into()),
        false => Err(format!("needs a name of 1 to {WRITER_LEN_MAX} bytes: letters, digits, and - _ . @")),
    }
}

/// What is refused here would confine a token to other keys than its operator meant.
fn parse_prefix(prefix: &str) -> Result<Vec<u8>, &'static str> {
    if prefix.is_empty() {
        Err("has an empty prefix; leave it out to allow every key")
    } else if prefix.contains(['*', ',', '"', '\'', '“', '”', '‘', '’']) || has_stray_percent(prefix)
    {
        Err(
            "has a prefix with a quote, comma, * or stray %; give each prefix= bare, with such a character as in a URL",
        )
    } else {
        Ok(percent_decode_str(prefix).collect())
    }
}

pub(crate) fn has_stray_percent(encoded: &str) -> bool {
    let is_escape =
        |rest: &str| rest.as_bytes().get(..2).is_some_and(|pair| pair.iter().all(u8::is_ascii_hexdigit));
    !encoded.split('%').skip(1).all(is_escape)
}
