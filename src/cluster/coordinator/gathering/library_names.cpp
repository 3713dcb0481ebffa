#include "cluster/coordinator/gathering/library_names.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/hash.h"

namespace simclock::cluster {
namespace {

// As in glibc's dl-cache.h. Offsets count from the magic.
constexpr std::string_view kMagic = "glibc-ld.so.cache1.1";
constexpr size_t kHeaderBytes = 48;
constexpr int32_t kForX86And64Bits = 0x303;

struct CacheEntry {
  int32_t flags;
  uint32_t name;
  uint32_t path;
  uint32_t unused;
  uint64_t hardware;
};

}  // namespace

Fingerprints library_names_in(std::string_view cache) {
  cache.remove_prefix(std::min(cache.find(kMagic), cache.size()));
  if (cache.size() < kHeaderBytes) {
    return {};
  }
  const auto text_at = [&](size_t offset) {
    const std::string_view rest = cache.substr(std::min(offset, cache.size()));
    return rest.substr(0, rest.find('\0'));
  };
  const size_t count = std::min<size_t>(load<uint32_t>(as_view(cache).data() + kMagic.size()),
                                        (cache.size() - kHeaderBytes) / sizeof(CacheEntry));
  Fingerprints names;
  for (size_t index = 0; index < count; ++index) {
    const auto entry = load<CacheEntry>(as_view(cache).data() + kHeaderBytes + index * sizeof(CacheEntry));
    if (entry.flags == kForX86And64Bits) {
      uint64_t& meaning = names[OtherRuns::kLibraryName + std::string(text_at(entry.name))];
      meaning = hash64(as_view(text_at(entry.path)), meaning);
    }
  }
  return names;
}

OtherRuns with_library_names(const OtherRuns& others, const Setup& setup) {
  const auto cache = std::ranges::find(setup.bundle, scenario::kBundledLoaderCache, &BundleEntry::name);
  const auto add_names =
      [names = library_names_in(cache == setup.bundle.end() ? "" : cache->contents)](const Fingerprints& answers) {
        Fingerprints all = answers;
        for (const auto& [question, answer] : answers) {
          const std::string name = OtherRuns::kLibraryName + question.substr(question.rfind('/') + 1);
          if (question.starts_with(OtherRuns::kTypeFound) && name.find(".so") != std::string::npos) {
            all[name] = names.contains(name) ? names.at(name) : 0;
          }
        }
        return all;
      };
  return {.check = [=](const Fingerprints& answers) { others.check(add_names(answers)); },
          .enter = [=](const Fingerprints& answers) { others.enter(add_names(answers)); }};
}

}  // namespace simclock::cluster
