# An original that restarts beside few operators can hide its image

**Found by** a model that checked clients' records on real processes. Both cases lost about 85 answered payments, and their controls passed.

| Case | Cause |
| --- | --- |
| A restart that only one operator hears takes the image's number, and that operator leads another's rebuild. | `inheritIncarnations` keeps the first of two equal numbers. |
| The original restarts twice beside a move's replaced node and one other operator. | `acceptEcho` counts the replaced voter, so the second start takes a number above the image's. |

**Open.** No fix was tried. `replica.TestNewVoterInheritsAnImageWithItsOriginalsNumber` expects the first failure, and the second has no test.
