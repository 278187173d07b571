# The example catalog repeated an edit, and lost books

**Found by** two independent tests of clients. The nodes did nothing wrong, but the guide taught the same rules.

| how it showed | cause | fix |
| --- | --- | --- |
| An edit was made twice, and undid a later correction. | A record keeps its last hundred edits' names. "Mine is not there" was taken for "not made". | Once over a hundred edits have followed an unanswered try, the outcome is unknown. |
| A book could not be found after another had briefly had its ISBN. | An entry held one key, and was overwritten while still true. | An entry lists every book that has had the ISBN. One that `import --value-field` wrote is a list of one. |
| An edit gave 200 and saved nothing, behind a proxy with no route. | Any 404 was an answer, and any answer but 412 a success. | Only `no_such_key` is absence, and only 201 and 204 are success. |
| A query became part of the key, and two IDs that are not UTF-8 shared a record. | The whole path was decoded, with replacement. | The query is cut off, and bad bytes get 400. |

**Considered and left.** Removing stale keys from an entry. It races with an edit that has written its entry, and not yet its record.

**Cost.** A lookup by ISBN reads one record for each book that ever had it.

**Tests.** The three tests of the example in tests/test_website.py.
