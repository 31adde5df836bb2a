# MPP on Solana called all offers unpayable after simulating one

**Found by** a model that tested an agent that buys.

**How it showed.** A wallet without SOL got `NoPayableOfferError`, although the second challenge was sponsored.

**Cause.** Only the selected challenge was simulated.

**Fix.** After a failed simulation, the next challenge that the policy allows is tried.

**Cost.** One simulation for each such challenge.

**Tests.** `mpp-solana.test.ts`.
