# A segment was repaired only from a wholly intact object

**Symptom.** Five processes each got one flipped bit at a different offset of one 2.4 MB segment. All 456 old payments that were sent again still returned their
signatures, because a read goes page by page. But no node had repaired its object after 40 s, and none could: a copy accepted only a whole object. After a
recovery two survivors are the only sources, so two bits suffice.

| Option | Result |
| --- | --- |
| Copy each page with the loader of reads | Not built. It takes two requests for each of about 130 pages, against about 11 for an object, in every rebuild. |
| Keep the verified pages of each object that was read (chosen) | No further request, and the node's own object counts too. |

An object with a damaged directory, a missing end or an unreadable sector is [read page by page](repair-discards-intact-pages.md).
