//! A node's thread may be paused anywhere, while its ports go on taking requests.

use std::pin::pin;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use ringkeep_core::{Request, Response};
use ringkeep_node::Handle;

use crate::harness::Place;

const MAX_AGE: Duration = Duration::from_secs(3);

/// Holds the node's thread where that answers a command, so between two commands of one round.
struct Snare {
    caught: Sender<()>,
    release: Mutex<Receiver<()>>,
}

impl Wake for Snare {
    fn wake(self: Arc<Self>) {
        if std::thread::current().name() == Some("ring") {
            _ = self.caught.send(());
            _ = self.release.lock().unwrap().recv();
        }
    }
}

/// The node goes on once the result is dropped.
fn pause(node: &Handle) -> Sender<()> {
    loop {
        let ((caught, is_caught), (resume, release)) = (channel(), channel());
        let waker = Waker::from(Arc::new(Snare { caught, release: Mutex::new(release) }));
        let mut question = pin!(node.known_peers());
        if question.as_mut().poll(&mut Context::from_waker(&waker)).is_pending()
            && is_caught.recv_timeout(Duration::from_secs(1)).is_ok()
        {
            return resume;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_get_that_arrives_during_a_pause_is_given_nothing_older_than_it_allows() {
    let place = Place::founded(3);
    let _ring = place.ring(3);
    let (invite, seed) = (place.path("invite"), place.base_port + 2);
    let gateway = place.embed(3, &format!("--gateway --invite={} --join=127.0.0.1:{seed}", invite.display()));
    let get = || gateway.handle.call(Request::read("book".into(), MAX_AGE, true));
    assert_eq!(place.send(0, "PUT /v1/keys/book", "old"), 201);
    place.until("the gateway is ready", || gateway.handle.is_ready());
    let is_young_copy = |age: Duration| !age.is_zero() && age < MAX_AGE / 2;
    while !matches!(get().await, Ok(Response::Aged(age, _)) if is_young_copy(age)) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    let paused = pause(&gateway.handle);
    assert_eq!(place.send(0, "PUT /v1/keys/book", "new"), 204);
    std::thread::sleep(MAX_AGE + Duration::from_millis(100));
    let late_get = get();
    drop(paused);

    let answer = match late_get.await.unwrap() {
        Response::Aged(_, answer) => *answer,
        answer => answer,
    };
    assert!(matches!(&answer, Response::Value(Some(it)) if it.value == "new"), "{answer:?}");
}
