# A grant whose answer was lost made a structure count as done

**Found by** the simulator, with seed 131003910. It was not shown on real processes.

**How it showed.** A search ended as having run out after 149 of its 150 structures.

**Cause.** The owner of an id granted it to one peer, but the answer came too late. That peer asked the next replica, which had granted it to a rival, so it dropped its child. The owner's grant spread, and became
*known* once the breeder had no older child waiting. The rival left the ring before it had a result, and those that adopted its child gave way to the stale grant.

**Fix.** A claim that one replica has not answered does not give way to a grant at another. The child is evaluated.

**Test.** `test_a_child_is_evaluated_if_its_grant_is_not_heard_and_the_next_replica_names_a_rival` in `tests/peer/test_claims_put_off.py`.

**Cost.** While a replica is silent, a structure that another peer is evaluating may be evaluated twice. That was not measured.

**What is left.** By the code, a replica that refuses a claim may still grant a delayed duplicate of it, if the rival has gone down in between. That has not been seen.
