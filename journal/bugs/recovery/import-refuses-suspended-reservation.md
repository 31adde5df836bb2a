# A recovery refused copies with a reservation of a suspended business

**Found by** a model that tested the import of copied states.

**How it showed.** A state from between a suspension and the seal of an earlier reservation was refused with "its business was suspended".

**Cause.** The check treats a current reservation as if it were sealed now. A suspension makes no policy version, and the ledger evaluates the reservation again only at its seal.

**Fix.** Suspensions count only for payments that have a seal. The reservation's other terms are still checked.

**Rejected.** Skipping the check of such a reservation would let a forged one through, to be sealed after a resumption.

**Cost.** None.

**Tests.** `ledger.TestStateWithAReservationOfASuspendedBusinessIsImportable`.
