# An archive that may be the only copy

Session 1.

## The problem

The first outside tests of the archive lost history in four ways, and a reading of S3's specification found eight more faults. The causes were fewer:

- Only some objects were checked, and only twice. Indexes were never checked, and nothing looked at an object after its release.
- One plain folder turned three copies into one.
- A backup copied the archive's tree, so whatever the archive dropped, the backup's newest restore point dropped too.
- The only fence was a restore point, which the new log wrote a whole period after its founding.
- Expiry was a side effect of a successful upload, so a full store stayed full.

## Choices

Only the chosen options were built, so these are arguments. Nothing was timed.

| Question | Chosen | Dropped |
|---|---|---|
| The second copy | `--to` twice. Each place is a whole archive, and an upload needs both. | Counting a backup as the second: gateways cannot reach it, so nothing would mend. Going on with one of two: each place's restore points could then name objects that it lacks. The price is that either place stops uploads. |
| One folder | Works, and releases only what is past `--days` | Refusing it. It is what a first backup needs. |
| Checking and mending | One `Inspection`, used by release, scrub, move, `verify` and `backup` | Each had its own list of objects, which is how indexes were left out. |
| A lost index | It checks itself by a trailer, and is made again from the tree. If the tree is lost too, the archive goes back to the last released index. | A pointer from each run to the root before it, to pack the index again from entries: it fails if neighbouring uploads are lost together. Never gathering unreleased leaves: the root grows without bound. |
| A backup's history | A tree of its own, to which it appends the archive's leaves. What does not continue it is refused. | Keeping every restore point, with a flag to choose: the default would still hide history. Refusing whenever the archive starts later: `--days` would forbid daily backups. Splicing the two roots: it grows by a run for each that expires. |
| The order of a first backup | Newest first | Oldest first races with expiry, and a slow place never wins. |
| The fence | An `owner` object, checked between saving a point and deleting | Conditions on each write: S3 has none across objects. |
| A missing newest point | `newest` repeats its first block | Writing each checkpoint twice. A listing, for which one must know where the bucket ends and the prefix begins, and a URL does not say. |
| Orphans | A note that names an upload only while nothing can refer to it | Deleting what the tree lacks. A stale gateway's tree lacks sound uploads too. |
| Renewed keys | The shared credentials file, read for each request. A section may be named for a place. | Instance metadata and `credential_process`: no way to test the first here, and any tool can write the file. |
| Versioned buckets | Delete the version, and fall back on a marker if that is refused | Only advising a lifecycle rule. |

## What went wrong

- The first scrubber wrapped round when its cursor was at the last entry. But each turn adds a leaf, so after one pass it followed the tail for ever. Two simulations caught it.
- Expiry first spared the quotes of every upload that the stuck restore point's window rested on. So a full store freed 2 uploads of 33, too little for the backlog. A window needs only the steps, which are in `.history`.
- The first backup listed the objects of a lost run as if it were a leaf, and reported `.history` with no name.
- The probe for two names of one place used HEAD, whose refusal has no body. So it never learned the region from a store that gives that only there.

## Missing

- Going back leaves the first uploads of those entries behind. With one folder and a lost index near the start, that can double its size.
- Mending from the gateways needs the same bytes again. If an upgrade changes zstd's output between an upload and its mending, releases stop, with the alert.
- Nothing scrubs a backup but `verify`. A pass over the archive takes between a seventh of its age and all of it.
- Amazon's S3 was never used: only MinIO, and a stand-in for its errors.
