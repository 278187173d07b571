//! Patterns are matched on the thread that serves every client.

#[expect(dead_code, reason = "it is shared with other tests")]
mod common;

use std::cell::Cell;

use common::{exchange, start};
use ringkeep_core::Id;

/// The time that this thread has run for, in nanoseconds. A crowded machine does not stretch it.
fn run_time() -> u64 {
    let account = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    account.split(' ').next().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_costly_pattern_takes_turns_with_other_clients_and_lists_every_key() {
    let ports = start(&[]);
    // All in one page.
    let keys =
        (0..).map(|number| format!("{number:a<999}b")).filter(|key| Id::of_key(key.as_bytes()).0 >> 123 == 0);
    keys.take(900).for_each(|key| _ = ports.archive.lock().unwrap().put(key, ""));
    let (began, longest_turn) = (run_time(), Cell::new(0));
    let other_client = async {
        loop {
            let before = run_time();
            tokio::task::yield_now().await;
            longest_turn.set(longest_turn.get().max(run_time() - before));
        }
    };
    let scan = async {
        let (mut cursor, mut listed) = (None, 0);
        while cursor.as_deref() != Some("0") {
            let line =
                format!("SCAN {} MATCH *[{}] COUNT 1000\r\n", cursor.unwrap_or("0".into()), "b".repeat(2040));
            let reply = exchange(ports.resp, line).await;
            listed += reply.matches("$1000").count();
            cursor = reply.lines().nth(2).map(String::from);
        }
        listed
    };
    tokio::select! {
        listed = scan => assert_eq!(listed, 900),
        () = other_client => {}
    }
    assert!(longest_turn.get() < (run_time() - began) / 4);
}
