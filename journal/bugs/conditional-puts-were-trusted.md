# Conditional puts were trusted in both directions

**A store that ignores the condition.** Behind a proxy that dropped `If-None-Match`, a second cluster on the same path replaced the first one's mark, and the first could neither fork nor upload.
Two controllers could also have ended one change of acceptors in different ways.

The mark is now read before it is put, so no store lets a cluster take another's. Then each controller creates one probe object at its start, with random bytes, until the store
refuses; two successes stop the controller. The probe stays, so a later start costs one refused put and leaves no deleted name.
Putting the mark again would have needed no new object, but that put is unguarded, and could mark a store that the endpoint led to by mistake.
A store that takes no puts at all is let through, since it takes a controller to make room in it. At first that ended the matter, so one failed request at the start left
the store untested. Now the probe is repeated each second until it has an answer: `a_store_that_was_full_at_the_start_is_refused_once_it_ignores_a_condition`.

**A put that met itself.** S3 may apply a put and answer 500. The client repeats it and gets 412, which failed an upload. The object was fetched already, to see that it exists; now its bytes are
compared too. Every caller that creates an object is content if the same bytes are there.

**Tests.** `a_store_that_ignores_conditions_is_refused_and_keeps_its_mark` and `a_put_that_meets_its_own_first_attempt_succeeds`.
