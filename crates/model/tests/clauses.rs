use ringkeep_core::remove_clause;
use ringkeep_model::{SCENARIOS, explore, recovery};

/// Each clause of the rules, under a scenario that goes wrong without it.
const NEEDED: &[(&str, &[&str])] = &[
    ("late-messages", &["a-late-write-keeps-the-higher-stamp", "a-late-write-stays-under-the-floor"]),
    (
        "rival-orderers",
        &[
            "a-get-is-chosen",
            "a-get-is-chosen-in-one-ballot",
            "a-get-is-not-stale",
            "a-promise-is-kept",
            "a-quorum-is-a-majority",
            "fetch-from-a-quorum",
            "fetch-takes-the-highest-stamp",
        ],
    ),
    ("delete-and-bid", &["an-absent-key-has-the-floor"]),
    ("blank-disks", &["an-unknown-boot-is-blank", "blank-members-count-for-nothing"]),
    ("old-beside-blank", &["a-bare-majority-must-be-fresh"]),
    ("ended-roster", &["a-bare-majority-must-be-fresh"]),
    ("excused-and-old-disk", &["an-unknown-boot-is-blank"]),
    (
        "two-moves",
        &[
            "a-get-counts-one-epoch",
            "a-get-under-a-seal-counts-those-that-stay",
            "a-newcomer-starts-hollow",
            "a-retired-node-keeps-a-fence",
            "only-the-sealed-keep-their-records",
            "sealed-members-report-nothing",
            "votes-need-the-same-epoch",
        ],
    ),
    ("move-and-bid", &["a-fetched-seal-is-final"]),
    (
        "move-and-old-disk",
        &["one-run-speaks-for-a-seat", "restarted-members-count-for-less", "sealers-are-read-by-run"],
    ),
    ("withdrawn-seal-and-rival", &["a-rivals-seal-is-not-withdrawn"]),
    (
        "heard-fork-and-withdrawn-seal",
        &[
            "a-confirmed-seal-stands",
            "a-seal-being-confirmed-is-not-withdrawn",
            "a-tentative-seal-is-confirmed",
        ],
    ),
    ("own-read", &["a-page-waits-for-its-ballot", "a-page-waits-for-its-writes"]),
    ("changed-labels", &["three-copies-stay-three"]),
    ("all-on-one-host", &["writes-need-three-hosts"]),
    ("lone-disk", &["a-restarted-disk-is-no-quorum"]),
    ("pair-old-beside-blank", &["a-bare-majority-must-be-fresh"]),
    ("pair-grows-on-one-host", &["no-host-is-a-quorum"]),
    ("two-of-five-on-one-host", &["no-host-is-a-quorum"]),
    (
        "reverted-orderer",
        &[
            "a-get-spans-no-other-version",
            "a-quorum-outranks-a-former-orderer",
            "a-former-orderer-is-no-sealer",
        ],
    ),
    ("fork", &["a-fetch-follows-descent", "a-record-names-its-unchosen-ancestors"]),
    ("fork-and-seal", &["two-seals-go-by-their-backers"]),
    (
        "heard-fork",
        &[
            "a-stamp-vouches-for-one-state",
            "a-state-replaces-only-its-ancestors",
            "a-vote-is-for-the-state-held",
        ],
    ),
    ("heard-fork-and-seal", &["a-ballot-seals-once", "sealed-contents-are-final"]),
    ("heard-fork-and-move", &["no-write-outlives-a-seal"]),
    ("heard-fork-seal-and-bid", &["no-state-follows-a-seal"]),
    ("restart-and-old-disk", &["a-former-orderer-that-is-needed-counts"]),
    ("two-bids-and-old-disk", &["a-ballot-names-its-boot"]),
    (
        "resends",
        &[
            "a-delete-leaves-a-grave",
            "a-dropped-note-raises-the-floor",
            "a-noted-write-is-only-answered",
            "a-write-that-changes-nothing-is-noted",
            "a-write-ticks-after-its-birth",
            "no-write-from-below-the-floor",
        ],
    ),
    ("leapt-ticks", &["a-dropped-note-raises-the-birth-floor"]),
    ("tags", &["a-tag-covers-its-request", "a-tried-tag-is-only-answered", "no-tag-from-below-the-floor"]),
    ("resend-and-bid", &["a-name-covers-the-notes"]),
    (
        "purge-and-bid",
        &[
            "a-purge-stays-under-the-horizon",
            "a-purge-waits-for-its-horizon",
            "an-absent-keys-floor-is-the-horizon",
            "promises-carry-tick-bounds",
        ],
    ),
    ("purge-and-move", &["seals-carry-tick-bounds"]),
    ("closed-tick-and-bid", &["a-tick-closes-under-a-synced-ceiling", "an-orderer-starts-above-the-ceiling"]),
];

#[test]
fn a_promise_breaks_without_any_one_clause() {
    for (name, clauses) in NEEDED {
        let scenario = SCENARIOS.iter().find(|scenario| scenario.name == *name).expect("a scenario");
        for clause in *clauses {
            let finding = explore(scenario.bounds, 1, || remove_clause(Some(clause)));
            assert!(finding.fault.is_some(), "{name} is safe without {clause}");
        }
    }
}

#[test]
fn a_recovery_goes_wrong_without_any_one_clause() {
    for (name, clause) in [
        ("recovery-intact", "a-quorum-decides-a-recovery"),
        ("recovery-intact", "the-agent-seals-first"),
        ("recovery-intact", "a-seat-keeps-to-its-seal"),
        ("recovery-and-blank-disks", "a-blank-seat-declines-nothing"),
        ("recovery-and-blank-disks", "intact-survivors-are-a-majority"),
        ("recovery-and-move", "intact-survivors-hold-up-their-seal"),
        ("recovery-and-reseating", "a-pledge-outlasts-a-known-seal"),
        ("recovery-of-newcomers", "intact-survivors-have-the-records"),
        ("recovery-from-any-copy", "a-partial-copy-denies-no-key"),
    ] {
        let story = recovery::STORIES.iter().find(|story| story.name == name).expect("a story");
        let finding = recovery::explore(*story, 1, move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{name} is safe without {clause}");
    }
}

#[test]
fn a_forgotten_put_is_undone_without_any_one_clause() {
    use ringkeep_model::horizon::{STORIES, explore};
    for (name, clause) in [
        ("absent", "a-horizon-waits-for-a-match"),
        ("new-put", "a-horizon-waits-for-a-match"),
        ("absent", "a-member-that-is-ahead-is-no-match"),
        ("absent", "an-absence-brings-its-horizon"),
        ("grave", "an-absence-brings-its-horizon"),
        ("join", "a-join-brings-no-unmatched-horizon"),
        ("join", "a-join-keeps-the-earlier-match"),
        ("late-answers", "an-answer-names-its-sweep"),
        ("late-answers-to-a-seal", "an-answer-names-its-sweep"),
    ] {
        let story = STORIES.iter().find(|story| story.name == name).expect("a story");
        let finding = explore(*story, 1, move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{name} is safe without {clause}");
    }
}

#[test]
fn a_cache_revives_a_delete_without_any_one_clause() {
    for clause in ["a-cache-gives-only-what-a-member-has", "a-chunk-redeems-only-its-own-offer"] {
        let finding = ringkeep_model::cache::explore(move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "a cache is safe without {clause}");
    }
}

#[test]
fn word_of_a_recovery_fails_without_any_one_clause() {
    for clause in [
        "a-later-recovery-stands",
        "a-roster-from-before-a-recovery-has-no-vote",
        "word-of-a-recovery-precedes-a-request",
    ] {
        let fault = ringkeep_model::tidings::explore(move || remove_clause(Some(clause))).fault;
        assert!(fault.is_some(), "safe without {clause}");
    }
}

#[test]
fn one_disk_starts_word_of_a_recovery_without_any_one_clause() {
    for clause in [
        "a-disk-starts-no-word",
        "a-mandate-is-checked",
        "unproven-word-guards-its-own-clients",
        "unsigned-word-can-be-outranked",
        "word-needs-a-mandate",
    ] {
        let fault = ringkeep_model::lore::explore(move || remove_clause(Some(clause))).fault;
        assert!(fault.is_some(), "safe without {clause}");
    }
}

#[test]
fn a_reverted_node_uses_a_number_twice_unless_they_leap() {
    let finding =
        ringkeep_model::serials::explore(|| remove_clause(Some("a-request-makes-the-serials-leap")));
    assert!(finding.fault.is_some());
}

#[test]
fn an_orderers_copy_is_stale_without_any_one_clause() {
    for clause in [
        "a-gap-keeps-both-ends",
        "a-restarted-member-confirms-no-copy",
        "a-waypoint-covers-all-before-it",
        "an-audit-leaves-the-last-end",
        "an-orderer-remembers-what-it-sent",
    ] {
        let fault = ringkeep_model::logbook::explore(move || remove_clause(Some(clause))).fault;
        assert!(fault.is_some_and(|it| it.starts_with("a read is stale")), "safe without {clause}");
    }
}

#[test]
fn a_write_begins_late_without_any_one_clause() {
    for clause in [
        "a-break-is-passed-on",
        "a-write-names-the-breaks-before-it",
        "a-voucher-is-not-ahead",
        "a-step-back-needs-vouchers",
        "a-later-time-is-passed-over-only-with-vouchers",
        "most-members-vouch-for-a-time",
        "times-that-were-set-apart-have-names",
    ] {
        let finding = ringkeep_model::lateness::explore(move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{clause}");
    }
}

#[test]
fn a_cut_is_hidden_without_any_one_clause() {
    for clause in [
        "a-stranger-counts-as-apart",
        "a-date-names-the-roster-that-it-allows-for",
        "an-orderer-that-was-apart-asks-for-a-charge",
    ] {
        let finding = ringkeep_model::strangers::explore(move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{clause}");
    }
}

#[test]
fn a_write_is_late_ahead_of_a_broken_time_without_any_one_clause() {
    for clause in
        ["a-lagging-break-is-not-named", "a-break-carries-its-lag", "a-step-forward-may-pass-a-break"]
    {
        let finding = ringkeep_model::healing::explore_lags(move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{clause}");
    }
}

#[test]
fn a_write_is_late_as_a_cut_heals_without_any_of_these_clauses() {
    for clause in ["a-write-loses-the-time-of-a-cut", "a-setback-ends-a-term"] {
        let finding = ringkeep_model::healing::explore(move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "{clause}");
    }
}

#[test]
fn a_reverted_member_proves_an_old_value_without_any_one_clause() {
    use ringkeep_model::postmarks::{STORIES, explore};
    for (name, clause) in [
        ("one-of-three", "a-later-postmark-opens-an-inquiry"),
        ("one-of-three", "silence-clears-no-lost-time"),
        ("one-of-three", "a-restarted-fellow-clears-nobody"),
        ("two-of-five", "most-members-clear-lost-time"),
        ("two-of-five", "a-vote-tells-its-progress"),
        ("two-of-three", "a-deaf-fellow-clears-nobody"),
    ] {
        let story = STORIES.iter().find(|story| story.name == name).expect("a story");
        let fault = explore(*story, move || remove_clause(Some(clause))).fault;
        assert!(fault.is_some_and(|it| it.starts_with("a get is stale")), "safe without {clause}");
    }
}

#[test]
fn a_reverted_orderers_own_client_creates_a_key_twice_without_any_of_these_clauses() {
    for clause in [
        "a-late-postmark-draws-a-challenge",
        "a-later-postmark-opens-an-inquiry",
        "silence-clears-no-lost-time",
    ] {
        let fault = ringkeep_model::challenges::explore(move || remove_clause(Some(clause))).fault;
        assert!(fault.is_some_and(|it| it.starts_with("a key is created twice")), "safe without {clause}");
    }
}

#[test]
fn an_altered_disk_is_believed_without_any_of_these_clauses() {
    for clause in [
        "a-refuted-stamp-needs-a-second",
        "a-restarted-disk-needs-a-second",
        "a-stamp-names-a-state-without-a-trail",
        "a-tie-of-bytes-waits",
        "an-altered-disk-needs-a-second",
        "most-holders-decide-the-bytes",
    ] {
        let finding = ringkeep_model::altered::explore(3, 0, false, move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "safe without {clause}");
    }
}

#[test]
fn a_liar_forges_a_record_if_one_holder_is_enough() {
    let fault = ringkeep_model::liars::explore(3, || remove_clause(Some("a-get-needs-two-holders"))).fault;
    assert!(fault.as_ref().is_some_and(|it| it.contains("forges")), "{fault:?}");
}

#[test]
fn a_write_begins_late_if_a_seal_outruns_a_doubt_or_a_break() {
    for clause in
        ["a-doubt-holds-a-seal", "a-break-is-known-before-a-seal", "the-next-roster-knows-the-breaks"]
    {
        let finding = ringkeep_model::reseating::explore(7, 2, move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "safe without {clause}");
    }
}

#[test]
fn a_quorum_waits_for_good_unless_its_roster_is_attested() {
    let fault =
        ringkeep_model::attesting::explore(5, false, || remove_clause(Some("a-chosen-roster-is-attested")))
            .fault;
    assert!(fault.as_ref().is_some_and(|it| it.contains("waits for good")), "{fault:?}");
}

#[test]
fn a_move_onto_paused_nodes_begins_a_write_late_without_either_clause() {
    for clause in ["a-move-settles-a-later-time", "a-warned-member-vouches-for-no-move"] {
        let finding = ringkeep_model::moving::explore(3, 3, move || remove_clause(Some(clause)));
        assert!(finding.fault.is_some(), "safe without {clause}");
    }
}

#[test]
fn two_pauses_in_turn_hide_a_deadline_unless_a_write_loses_its_unchecked_time() {
    let finding =
        ringkeep_model::pauses::explore(3, || remove_clause(Some("a-write-loses-its-unchecked-time")));
    assert!(finding.fault.is_some());
}

#[test]
fn a_vouch_goes_wrong_without_any_one_clause() {
    use ringkeep_model::vouching::{Fault, explore};
    for (fault, clause, broken) in [
        (Fault::Rival, "a-page-waits-for-its-ballot", "older than its vouch"),
        (Fault::Rival, "a-page-waits-for-its-writes", "never chosen"),
        (Fault::Rival, "a-kept-state-has-its-digest", "an answer"),
        (Fault::Revert, "an-orderer-remembers-what-it-sent", "older than its vouch"),
        (Fault::Alteration, "only-a-swept-run-keeps-a-state", "altered"),
        (Fault::Alteration, "a-held-record-is-checked", "altered"),
        (Fault::Recovery, "a-recovery-ends-a-vouch", "an answer"),
        (Fault::Recovery, "a-kept-state-outlasts-its-changes", "an answer"),
    ] {
        let fault = explore(fault, false, move || remove_clause(Some(clause))).fault;
        assert!(fault.as_ref().is_some_and(|it| it.contains(broken)), "without {clause}: {fault:?}");
    }
}

#[test]
fn an_answer_is_too_old_without_any_one_clause() {
    for clause in [
        "a-steady-clock-ages-a-state",
        "a-vouch-from-the-future-is-void",
        "an-age-allows-for-slow-clocks",
        "an-age-is-of-one-timeline",
        "an-answer-tells-its-age",
        "the-rings-clock-ages-a-state",
    ] {
        let mut findings = ringkeep_model::ages::explore(move || remove_clause(Some(clause)));
        assert!(findings.any(|it| it.fault.is_some()), "safe without {clause}");
    }
}

#[test]
fn a_write_ends_wrongly_without_any_of_these_clauses() {
    for (clause, broken) in [
        ("a-refusal-speaks-for-every-attempt", "a recovery could bring back"),
        ("a-new-birth-waits-for-every-attempt", "a write takes effect"),
        ("a-write-that-changes-nothing-is-noted", "a write takes effect after its condition failed"),
    ] {
        let fault = ringkeep_model::endings::explore(move || remove_clause(Some(clause))).fault;
        assert!(fault.as_ref().is_some_and(|it| it.starts_with(broken)), "without {clause}: {fault:?}");
    }
}
