//! No command mixes two rings.

use std::io;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use ringkeep_core::Id;

use crate::relays::{ask, balancer};
use crate::ring::Ring;
use crate::shell::{Ran, records, wait_until};
use crate::stand_in::StandIn;

/// An address that leads where the test says, or nowhere.
struct Switch {
    address: String,
    state: Arc<Mutex<(Option<String>, Vec<TcpStream>)>>,
}

impl Switch {
    fn new() -> Switch {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let switch = Switch { address: listener.local_addr().unwrap().to_string(), state: Arc::default() };
        let state = Arc::clone(&switch.state);
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let (target, open) = &mut *state.lock().unwrap();
                let Some(Ok(far)) = target.as_ref().map(TcpStream::connect) else { continue };
                open.push(near.try_clone().unwrap());
                for (mut from, mut to) in [(near.try_clone().unwrap(), far.try_clone().unwrap()), (far, near)]
                {
                    std::thread::spawn(move || io::copy(&mut from, &mut to));
                }
            }
        });
        switch
    }

    fn lead_to(&self, node: &str) {
        let (target, open) = &mut *self.state.lock().unwrap();
        *target = Some(node.into());
        open.drain(..).for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}

#[test]
fn a_node_of_another_ring_that_wakes_late_is_not_used() {
    let ((node, shell), (stranger, elsewhere), switch) = (StandIn::start(), StandIn::start(), Switch::new());
    stranger.world().lineage = 1;
    shell.run_with_input("import", records("k", 2000)).exits(0);
    node.world().lost_from = Some(Id(u128::MAX / 2));
    let nodes = format!("--node {},{}", shell.node, switch.address);
    std::thread::scope(|scope| {
        let export = scope.spawn(|| shell.run(&format!("export --out all {nodes}")));
        wait_until("the export had begun", || node.world().pages > 0);
        switch.lead_to(&elsewhere.node);
        export.join().unwrap().exits(2).says("different rings");
    });
    assert_eq!(stranger.world().pages, 0);
}

#[test]
fn a_write_does_not_fall_back_on_another_ring() {
    let ((node, shell), (stranger, elsewhere)) = (StandIn::start(), StandIn::start());
    (node.world().is_overloaded, stranger.world().lineage) = (true, 1);
    // A put that reached the stranger would be left in doubt, and exit 3.
    shell.run(&format!("put k v --node {},{}", shell.node, elsewhere.node)).exits(2);
}

#[test]
fn a_ring_that_takes_over_an_address_refuses_the_rest_of_an_import() {
    let (ring, other, switch) = (Ring::start(3), Ring::start(3), Switch::new());
    switch.lead_to(&ring.http(0));
    let (input, mut pipe) = io::pipe().unwrap();
    let mut import = ring.shell.command(["import", "--node", &switch.address]);
    std::thread::scope(|scope| {
        let import = scope.spawn(|| Ran::of(import.stdin(input)));
        io::Write::write_all(&mut pipe, records("early", 1).as_bytes()).unwrap();
        wait_until("the import had begun", || !ring.shell.run("get early0").bytes().is_empty());
        switch.lead_to(&other.http(0));
        io::Write::write_all(&mut pipe, records("late", 1).as_bytes()).unwrap();
        drop(pipe);
        import.join().unwrap().says("in another ring");
    });
    assert_eq!(other.shell.run("export").exits(0).text(), "");
}

#[test]
fn a_ring_of_0_2_0_that_takes_over_an_address_between_batches_gets_no_write() {
    let ((node, shell), (stranger, elsewhere), switch) = (StandIn::start(), StandIn::start(), Switch::new());
    stranger.world().is_outdated = true;
    switch.lead_to(&shell.node);
    let (input, mut pipe) = io::pipe().unwrap();
    let mut import = shell.command(["import", "--node", &switch.address]);
    std::thread::scope(|scope| {
        let import = scope.spawn(|| Ran::of(import.stdin(input)));
        io::Write::write_all(&mut pipe, records("early", 1).as_bytes()).unwrap();
        wait_until("the import had begun", || node.world().puts > 0);
        // The time between one node's end and another's start.
        std::thread::sleep(std::time::Duration::from_secs(3));
        switch.lead_to(&elsewhere.node);
        io::Write::write_all(&mut pipe, records("late", 1).as_bytes()).unwrap();
        drop(pipe);
        import.join().unwrap().exits(3).says("upgrade it first");
    });
    assert_eq!(stranger.world().puts, 0);
}

#[test]
fn a_ring_of_0_2_0_that_takes_over_an_address_is_not_believed() {
    let ((_node, shell), (stranger, elsewhere)) = (StandIn::start(), StandIn::start());
    stranger.world().is_outdated = true;
    for (line, code) in [("import", 3), ("export --out all --retry-for 1", 2)] {
        let (nodes, has_switched) =
            ([shell.node.clone(), elsewhere.node.clone()], Arc::new(Mutex::new(false)));
        let address = balancer(move |request| {
            let has_switched = &mut *has_switched.lock().unwrap();
            *has_switched |= request.contains("/v1/batch/put") || request.contains("/v1/keys");
            ask(&nodes[usize::from(*has_switched)], request)
        });
        let ran = shell.run_with_input(&format!("{line} --node {address}"), records("k", 1));
        ran.exits(code).says("upgrade it first");
    }
    assert!(!shell.path("all").exists());
}
