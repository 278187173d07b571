//! The patterns of `SCAN MATCH` and `CONFIG GET`.

use ringkeep_core::KEY_LEN_MAX;

use super::reply::Reply;

/// Enough for the longest key, with every byte escaped.
const LEN_MAX: usize = 2 * KEY_LEN_MAX;

pub(super) fn check_len(len: usize) -> Result<(), Reply> {
    if len > LEN_MAX {
        Err(Reply::error(format!("ERR patterns are at most {LEN_MAX} bytes")))
    } else {
        Ok(())
    }
}

/// Matches bytes as Redis does, with `*`, `?`, `[a-z]`, `[^a]` and `\`. No pattern takes exponential time.
pub fn glob_matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    let mut last_star = None;
    loop {
        if let [b'*', after @ ..] = pattern {
            pattern = after;
            last_star = Some((pattern, text));
            continue;
        }
        let [byte, rest @ ..] = text else { return pattern.is_empty() };
        (pattern, text) = match (match_one(pattern, *byte), last_star) {
            (Some(after), _) => (after, rest),
            (None, Some((after, [_, retry @ ..]))) => *last_star.insert((after, retry)),
            (None, _) => return false,
        };
    }
}

/// If the pattern's first item matches `byte`, returns the rest of the pattern.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (matched, rest) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', class @ ..] => {
            let (listed, rest) = in_class(class, byte);
            (!listed, rest)
        }
        [b'[', class @ ..] => in_class(class, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    };
    matched.then_some(rest)
}

fn in_class(mut class: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut listed = false;
    loop {
        let (from, to, rest) = match class {
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [b']', rest @ ..] | rest @ [] => return (listed, rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        listed |= (from..=to).contains(&&byte);
        class = rest;
    }
}

#[cfg(test)]
mod tests {
    use super::glob_matches;

    #[test]
    fn patterns_match_whole_keys() {
        let stars = "a*".repeat(40) + "b";
        for (pattern, hit, miss) in [
            ("h?llo", "hallo", "hllo"),
            ("h*llo", "hllo", "hellos"),
            ("h[ae]llo", "hello", "hillo"),
            ("h[^e]llo", "hallo", "hello"),
            ("h[c-a]llo", "hbllo", "hdllo"),
            ("\\*x**", "*x", "ax"),
            ("*a*b", "xaxab", "xaxba"),
            ("[ab", "a", "["),
            (&stars, &("a".repeat(99) + "b"), &"a".repeat(99)),
        ] {
            assert!(glob_matches(pattern.as_bytes(), hit.as_bytes()), "{pattern} {hit}");
            assert!(!glob_matches(pattern.as_bytes(), miss.as_bytes()), "{pattern} {miss}");
        }
    }
}
