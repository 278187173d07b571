# A recovery guessed at undated records

A review of the stated limits found that this one was a choice. Among partial copies, a record that an earlier release copied with no date was ranked by a guess, in silence.

The order still can't be known. Such a key is now in doubt if another copy has a different record or a dated absence, unless only the other has a trail, which shows it to be later. `--doubtful keep` takes the old guess.
The test, of the rule alone, is `a_record_with_no_date_gives_way_only_to_what_is_known_to_be_later`.
