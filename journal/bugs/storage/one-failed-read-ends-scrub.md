# One failed read ended the check of all later segments or archives

**Found by** a model that tested history segments.

**Symptom.** With one slow read in each pass, the scrubber read the first segments again and again, and never a damaged later one. An archive in cold storage
did the same to all later archives, and the node listed its bucket every second.

**Cause.** A pass returned at its first error and deleted its progress. It also used the 1 s timeout of a call.

**Fix.** A pass continues after an object that it cannot read, unless a listing shows that the whole store fails. It reports such objects as unchecked. Until the
next full pass, it repeats only the steps that failed, after 10 s. Its reads get 20 s, and their failure no longer makes the node refuse its peers' requests.

**Cost.** One listing for each failed read. A failing task recovers up to 10 s after its store, and later if many objects were unreadable.

**Tests.** `node.TestScrubContinuesAfterAnUnreadableSegmentAndRepeatsOnlyItsStep`, `storage.TestUnreadableArchivesHideNoDamagedOne`.
