#include "guest/sightings.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory_resource>
#include <unordered_map>

#include "base/error.h"
#include "base/hash.h"
#include "base/sparse_memory.h"

namespace simclock::guest {

std::string question_about(Sighting::Kind kind, std::string_view path) {
  return std::to_string(static_cast<int>(kind)).append(path);
}

std::vector<std::string_view> listed_entries(std::string_view listing) {
  std::vector<std::string_view> entries;
  for (size_t end = 0; (end = listing.find('\0')) != std::string_view::npos; listing.remove_prefix(end + 1)) {
    entries.push_back(listing.substr(0, end));
  }
  return entries;
}

namespace sightings {
namespace {

// Enough for the sums of 2 TiB of files. Only what is used takes memory.
constexpr size_t kRoomBytes = size_t{4} << 30;

struct Table {
  struct Unlogged {
    Sighting::Kind kind;
    std::string_view path;
    std::string_view answer;
  };

  Table() : room(this + 1, kRoomBytes - sizeof(Table), std::pmr::null_memory_resource()) {}

  std::string_view keep(std::string_view text) {
    auto* kept = static_cast<char*>(room.allocate(text.size() + 1, alignof(uint64_t)));
    text.copy(kept, text.size());
    return {kept, text.size()};
  }

  std::pmr::monotonic_buffer_resource room;
  std::pmr::unordered_map<uint64_t, std::string_view> answers{&room};
  std::pmr::vector<Unlogged> unlogged{&room};
};

Table* table = nullptr;

// Short paths collide under seeds that are near each other.
uint64_t key_of(Sighting::Kind kind, std::string_view path) {
  return hash64(as_view(path), mix64(static_cast<uint64_t>(kind)));
}

}  // namespace

void prepare() {
  if (table != nullptr) {
    return;
  }
  const FileDescriptor file = make_sparse_memory_file("simclock-sightings", kRoomBytes);
  void* memory = mmap(nullptr, kRoomBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) {
    throw InputError(cause_of_refused_memory());
  }
  madvise(memory, kRoomBytes, MADV_DONTDUMP);
  table = new (memory) Table;
}

std::optional<std::string_view> recall(Sighting::Kind kind, std::string_view path) {
  const auto found = table->answers.find(key_of(kind, path));
  return found == table->answers.end() ? std::nullopt : std::optional(found->second);
}

std::string_view remember(Sighting::Kind kind, std::string_view path, std::string_view answer, bool for_the_log) {
  answer = table->answers[key_of(kind, path)] = table->keep(answer);
  if (for_the_log) {
    table->unlogged.push_back({kind, table->keep(path), answer});
  }
  return answer;
}

MutableByteView make_room(Sighting::Kind kind, std::string_view path, size_t size) {
  const MutableByteView room(static_cast<uint8_t*>(table->room.allocate(size, alignof(uint64_t))), size);
  table->answers[key_of(kind, path)] = as_text(room);
  return room;
}

bool differs_from_earlier(Sighting::Kind kind, std::string_view path, std::string_view answer) {
  const auto earlier = recall(Sighting::Kind::kEarlier, question_about(kind, path));
  return earlier && load<uint64_t>(as_view(*earlier).data()) != hash64(as_view(answer));
}

std::vector<Sighting> take_new() {
  std::vector<Sighting> taken;
  if (table != nullptr) {
    for (const auto& [kind, path, answer] : table->unlogged) {
      taken.push_back({kind, std::string(path), std::string(answer)});
    }
    table->unlogged.clear();
  }
  return taken;
}

}  // namespace sightings
}  // namespace simclock::guest
