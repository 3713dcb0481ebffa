#pragma once

#include <string>
#include <vector>

#include "guest/kernel/files/storage/host_path.h"
#include "scenario/layout.h"

namespace simclock::kernel {

// The area's seeds, in order, with one for each entry of a folder that only gives its entries.
inline std::vector<scenario::Seed> single_seeds_of(const scenario::Area& area) {
  using Kind = scenario::Seed::Kind;
  std::vector<scenario::Seed> seeds;
  for (const scenario::Seed& seed : area.seeds) {
    if (seed.kind != Kind::kEntriesOfSent) {
      seeds.push_back(seed);
    } else if (const HostPath folder = HostPath::bundle() / seed.bundled; folder.facts()) {
      const Result<std::vector<NameAndType>> entries = folder.list();
      for (const NameAndType& entry : *entries) {
        seeds.push_back({Kind::kSent, seed.path + "/" + entry.name, seed.bundled + "/" + entry.name});
      }
    }
  }
  return seeds;
}

}  // namespace simclock::kernel
