//! Packets as the first release wrote them. Nodes of many versions share a ring, so these bytes never change.

use crate::types::{
    Ballot, Boot, Change, Condition, Contact, Id, Intake, Lineage, NodeKey, Peer, PeerInfo, Record, Roster,
    RosterInfo, Span, Summary, Version, Vote, Write, Written,
};
use crate::wire::{
    Accept, Command, Content, Contents, KeyState, Message, Order, Outcome, Packet, Read, Report, Submit,
    Sweep, ToEntry, ToMember, ToOrderer,
};

const ID: Id = Id(0x0102_0304_0506_0708_090a_0b0c_0d0e_0f10);
const VERSION: Version = Version { boot: Boot(0x1122_3344_5566_7788), serial: 9 };
const VOTE: Vote = Vote::fresh(2);

fn order() -> Order {
    let ballot = Ballot { epoch: 3, round: 4, seat: 1, boot: Boot(5) };
    Order { span: Span::new(ID, Id::MAX), ballot, tag: 6 }
}

fn record() -> Record {
    Record::new("key".into(), b"\xff\0"[..].into(), VERSION)
}

/// Later versions may add fields, so what counts is that the old bytes still mean the same.
#[track_caller]
fn assert_means(frozen: &[&str], messages: Vec<Message>) {
    let packet = Packet { lineage: Some(Lineage(7)), messages };
    let encoded = hex::encode(packet.encode(usize::MAX).concat());
    let decoded = Packet::decode(&hex::decode(frozen.concat()).unwrap()).ok();
    assert_eq!(decoded, Some(packet), "now encoded as {encoded}");
}

#[test]
fn a_get() {
    let read = Read {
        tag: 1,
        id: ID,
        assumed: 2,
        len_max: 3,
        orderer_silent: true,
        have: Some(VERSION),
        may_be_shed: false,
        readers: None,
        want: None,
        is_far: false,
        orderer: None,
        behind: None,
        is_spare: false,
    };
    let content = Content::Present { version: VERSION, len: 5 };
    let state = Some(KeyState { size: 7, vote: VOTE, stamp: order().stamp(), content });
    let report = Report {
        sealed_state: None,
        sum: None,
        tag: 1,
        state,
        record: Some(record()),
        route: None,
        is_hot: false,
        grant: None,
        sealed: None,
        is_blank: false,
        is_line_full: false,
    };
    let frozen = [
        "078203818200818601500102030405060708090a0b0c0d0e0f100203f5821b1122334455667788098206818200818501",
        "84078202f582840304010506820182821b1122334455667788090583436b657942ff00821b112233445566778809f6f4",
    ];
    assert_means(&frozen, vec![ToMember::Read(read).into(), ToEntry::Report(report).into()]);
}

#[test]
fn a_put() {
    let Record { key, value, .. } = record();
    let conditions = vec![Condition::VersionIn(vec![VERSION])];
    let command = Command::Write(Write::new(key, Change::Put(value), conditions));
    let submit =
        Submit { serial: 9, open_from: 8, orderer: (Boot(5), 1), command, resend: None, expiry: None };
    let accept = Accept::new(order(), ID, Some(record()));
    let written =
        Written { applied: true, version: Some(VERSION), existed: Some(false), previous: None, edited: None };
    let messages = vec![
        ToOrderer::Submit(submit).into(),
        ToMember::Accept(accept.into()).into(),
        ToOrderer::Accepted { seq: 6, vote: VOTE, salt: None }.into(),
        ToEntry::Outcome { serial: 9, outcome: Outcome::Written(written) }.into(),
    ];
    let frozen = [
        "0782058182008184090882050182008184436b657982008142ff008182028181821b112233445566778809f482038182",
        "0181848382500102030405060708090a0b0c0d0e0f1050ffffffffffffffffffffffffffffffff840304010506500102",
        "030405060708090a0b0c0d0e0f1083436b657942ff00821b11223344556677880980820581820182068202f582068182",
        "02820982008183f5821b112233445566778809f4",
    ];
    assert_means(&frozen, messages);
}

#[test]
fn a_swap_is_strict_for_an_orderer_that_knows_no_leniency() {
    #[derive(minicbor::Decode)]
    struct OldWrite {
        #[n(2)]
        conditions: Vec<Condition>,
    }

    let conditions = vec![Condition::Absent];
    let write = Write {
        wants_previous: true,
        spares_long: true,
        ..Write::new("key".into(), Change::Delete, conditions)
    };
    let bytes = crate::types::codec::encode(&write);
    let old: OldWrite = minicbor::decode(&bytes).unwrap();
    assert_eq!(minicbor::decode::<Write>(&bytes).unwrap(), write);
    assert_eq!(old.conditions, write.conditions);
}

#[test]
fn release_0_3_decodes_no_tagged_write() {
    #[derive(minicbor::Decode)]
    enum Released {
        #[n(0)]
        Write(#[n(0)] Write),
    }

    let plain = Write::new("key".into(), Change::Delete, Vec::new());
    let tag = Some(crate::types::Tag::new(b"name", &plain, crate::types::TAG_LIFE));
    for write in [Write { tag, ..plain.clone() }, plain] {
        let bytes = crate::types::codec::encode(&Command::Write(write.clone()));
        let released = minicbor::decode(&bytes).ok().map(|Released::Write(write)| write);
        assert_eq!(released, write.tag.is_none().then(|| write.clone()));
        assert_eq!(minicbor::decode::<Command>(&bytes).unwrap(), Command::Write(write));
    }
}

#[test]
fn release_0_3_decodes_no_report_of_a_set() {
    #[derive(minicbor::Decode)]
    struct Released {
        #[n(3)]
        content: Content,
    }

    for version in [VERSION, VERSION.for_a_set()] {
        let content = Content::Present { version, len: 5000 };
        let state = KeyState { size: 7, vote: VOTE, stamp: order().stamp(), content };
        let bytes = crate::types::codec::encode(&state);
        let released = minicbor::decode(&bytes).ok().map(|Released { content }| content);
        assert_eq!(released, (!version.is_of_a_set()).then_some(content));
        assert_eq!(minicbor::decode::<KeyState>(&bytes).unwrap(), state);
    }
}

#[test]
fn a_seal() {
    let seats = vec![Peer::new(PeerInfo {
        contact: Contact { key: NodeKey([1; 32]), addr: ([192, 0, 2, 1], 7402).into() },
        boot: Boot(5),
        incarnation: 1,
        host: "host".into(),
        machine: Some(2),
        intake: Intake::Full,
        profile: None,
    })];
    let next = RosterInfo { epoch: 4, nonce: 8, anchor: ID, recovered_at: 2, ..RosterInfo::first(seats) };
    let sweep = Sweep {
        print: None,
        ticks: None,
        order: order(),
        contents: Contents::Digest(Summary::default()),
        seal: Some(Roster::new(next)),
        unproven: None,
        leg: None,
    };
    let frozen = [
        "07820381820281838382500102030405060708090a0b0c0d0e0f1050ffffffffffffffffffffffffffffffff84030401",
        "050682008183500000000000000000000000000000000000008704088186825820010101010101010101010101010101",
        "010101010101010101010101010101010182008244c0000201191cea050164686f737402010050010203040506070809",
        "0a0b0c0d0e0f10f502",
    ];
    assert_means(&frozen, vec![ToMember::Sweep(sweep).into()]);
}

/// A record as the first release declares it.
#[derive(minicbor::Encode, minicbor::Decode)]
struct FirstRecord(
    #[n(0)] Contact,
    #[n(1)] Boot,
    #[n(2)] u64,
    #[n(3)] String,
    #[n(4)] Option<u64>,
    #[n(5)] Intake,
);

#[test]
fn a_record_that_the_first_release_has_passed_on_lacks_only_its_profile() {
    let record = PeerInfo {
        contact: Contact { key: NodeKey([1; 32]), addr: ([192, 0, 2, 1], 7402).into() },
        boot: Boot(5),
        incarnation: 1,
        host: "host".into(),
        machine: None,
        intake: Intake::Full,
        profile: Some(Default::default()),
    };
    let sent = minicbor::to_vec([&record, &record]).unwrap();
    let held: Vec<FirstRecord> = minicbor::decode(&sent).unwrap();
    let passed_on: Vec<PeerInfo> = minicbor::decode(&minicbor::to_vec(held).unwrap()).unwrap();
    assert_eq!(passed_on, [record.clone(), record]);
    assert_eq!(passed_on[1].profile, None);
}

#[test]
fn a_question_to_a_hub_and_its_refusal_mean_the_same_to_release_0_3() {
    #[derive(Debug, PartialEq, minicbor::Encode, minicbor::Decode)]
    #[rustfmt::skip]
    enum Earlier {
        #[n(5)] Ask(#[n(0)] u64, #[n(1)] Id, #[n(2)] Option<Version>, #[cbor(n(3), default)] bool, #[n(4)] Option<Version>),
        #[n(10)] HubFull(#[n(0)] Option<u64>),
    }
    use crate::types::codec::{decode, encode};
    let want = Some(Version { boot: Boot(1), serial: 2 });
    let (ask, full) =
        (ToEntry::Ask { tag: 7, id: ID, have: None, unused: true, want }, ToEntry::HubFull { tag: 7 });
    assert_eq!(decode(&encode(&ask)), Some(Earlier::Ask(7, ID, None, true, want)));
    assert_eq!(decode(&encode(&Earlier::Ask(7, ID, None, true, want))), Some(ask));
    assert_eq!(encode(&full), encode(&Earlier::HubFull(Some(7))));
}

/// Each line has a kind of message, and one as that release encodes it. Never record them again.
#[test]
fn the_messages_of_release_0_4_1_are_read_as_their_kinds_and_lose_nothing() {
    for line in include_str!("messages-of-0.4.1.txt").lines() {
        let (kind, frozen) = line.split_once(' ').unwrap();
        if kind.starts_with("Entry.Introduce") {
            // These are skipped, as any unknown message is. The entry node that asked then refuses its write.
            continue;
        }
        let message: Message = crate::types::codec::assert_keeps(frozen);
        let shown = format!("{message:?}");
        let names = shown.split(['(', ')', ' ']);
        assert!(kind.split('.').zip(names).all(|(kind, name)| kind == name), "{kind} is read as {shown}");
    }
}
