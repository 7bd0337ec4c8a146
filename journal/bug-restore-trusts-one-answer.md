# A restore gave up an object on one wrong answer of the store

**How it showed.** In a test whose store denies each object once, or leaves segments out of a listing. An image or a segment that was there counted as lost, and its events became a hole.

**Cause.** A restore repeated a read that found damage, but not one that found nothing. It took a segment for gone if one listing lacked it.

**Fix.** It asks three times for an object that is denied, and asks for a segment that is not listed.

**Test.** `TestOneWrongAnswerOfTheStoreLosesNothing`.

**Cost.** 40 ms for each object that is really lost.
