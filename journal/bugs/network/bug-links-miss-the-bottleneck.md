# The links' figures missed a bottleneck at a guest

**How it showed.** A full uplink showed no queue, and a full access link that an event had slowed showed 0.1% use.

**Cause.** An uplink's queue is in its guest, and its port did not measure it. The report knew only of events on links
between routers.

**Fix.** The port follows the queue from each packet's times. The report follows access links too, and adds up what a link
could have sent across a change.

**Test.** `test_a_guests_uplink_shows_its_queue` and
`test_the_use_of_an_access_link_goes_by_the_bandwidth_that_an_event_gave_it`.

**Cost.** A list of waiting packets at each busy uplink.

**Tries at breaking it.** Uplinks' queues and slowed access links gave the same rows under any plan, once samples were dated
rightly (bug-link-samples-were-dated-wrongly.md).
