#include "guest/listings.h"

#include <sys/mman.h>

#include <span>
#include <vector>

#include "base/error.h"
#include "base/sparse_memory.h"
#include "guest/world.h"

namespace simclock::guest::listings {
namespace {

std::span<events::Sighting> copied_news;  // By topic.
std::vector<uint32_t> changes_heard;      // By guest.

}  // namespace

void prepare() {
  if (!world().presence().has_services()) {
    return;
  }
  const size_t topics = world().presence().end_of_topics();
  const FileDescriptor file = make_sparse_memory_file("simclock-listings", topics * sizeof(events::Sighting));
  void* memory = mmap(nullptr, topics * sizeof(events::Sighting), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    throw_errno("cannot map the news of services");
  }
  madvise(memory, topics * sizeof(events::Sighting), MADV_DONTDUMP);
  copied_news = {static_cast<events::Sighting*>(memory), topics};
  changes_heard.resize(world().scenario().guests.size());
}

void hear(const events::Decisions::NewsReader& read) {
  for (GuestId guest = 0; guest < changes_heard.size(); ++guest) {
    for (const events::Topic sign : world().presence().awaited_by(guest)) {
      copied_news[sign] = read(sign);
    }
    while (const auto topic = world().presence().topic_of(guest, changes_heard[guest])) {
      const events::Sighting news = read(*topic);
      if (news == events::Sighting{}) {
        break;
      }
      copied_news[*topic] = news;
      ++changes_heard[guest];
    }
  }
}

bool is_listed(GuestId guest, Instant at) { return world().presence().is_listed(guest, at, copied_news); }

}  // namespace simclock::guest::listings
