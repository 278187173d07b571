//! Text for people. Whatever is printed through here can't steer a terminal.

use std::io::{self, Write};

use indicatif::{HumanBytes, HumanCount};
use ringkeep_json::{Peer, RingId};
use serde::Serialize;

/// Escapes control characters, and those that reorder text.
pub fn inert(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for c in text.chars() {
        if is_steering(c) {
            safe.extend(c.escape_default());
        } else {
            safe.push(c);
        }
    }
    safe
}

fn is_steering(c: char) -> bool {
    c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn print_lines(lines: &[String]) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    lines.iter().try_for_each(|line| writeln!(stdout, "{}", inert(line)))
}

pub fn print_json(value: &impl Serialize) -> io::Result<()> {
    print_json_lines(&mut io::stdout(), true, (serde_json::to_string(value)? + "\n").as_bytes())
}

/// Lines that are shown mean the same, but have more escapes than JSON needs. Files and pipes get the very bytes.
pub fn print_json_lines(out: &mut impl Write, is_shown: bool, lines: &[u8]) -> io::Result<()> {
    if !is_shown {
        return out.write_all(lines);
    }
    let mut safe = String::with_capacity(lines.len());
    for c in String::from_utf8_lossy(lines).chars() {
        if is_steering(c) && c != '\n' {
            safe.push_str(&format!("\\u{:04x}", u32::from(c)));
        } else {
            safe.push(c);
        }
    }
    out.write_all(safe.as_bytes())
}

/// A line on standard error. There is nowhere to report a failure to write it.
pub fn note(line: &str) {
    let _ = io::stderr().write_all((inert(line) + "\n").as_bytes());
}

pub fn quoted(key: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(key))
}

pub fn count(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

pub fn deleted_names(bytes: u64) -> String {
    let size = indicatif::HumanBytes(bytes);
    format!(
        "The names of deleted keys take {size}. They go within three days, and sooner where room is short."
    )
}

pub fn records(number: u64, bytes: u64) -> String {
    format!("{} ({})", count(number, "record"), HumanBytes(bytes))
}

pub fn short(id: RingId) -> String {
    format!("{:?}", id.0)
}

pub fn arc(start: RingId, end: RingId) -> String {
    format!("{}..{}", short(start), short(end))
}

pub fn peer(peer: &Peer) -> String {
    format!("{} at {} on host {}", short(peer.id), peer.addr, peer.host)
}

/// For a node, or for a gateway, which has no known host and is named in full.
pub fn describe_peer(node: &Peer) -> String {
    inert(&match (node.host.is_empty(), node.addr.is_empty()) {
        (false, _) => peer(node),
        (true, false) => format!("gateway {} at {}", node.id.0, node.addr),
        (true, true) => format!("gateway or former node {}", node.id.0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_are_shown_and_letters_are_kept() {
        assert_eq!(inert("a\u{1b}[2J\n\u{9b}\u{202e}こころ"), r"a\u{1b}[2J\n\u{9b}\u{202e}こころ");
    }
}
