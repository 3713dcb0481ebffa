#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "scenario/compose/key_rules.h"
#include "scenario/compose/service.h"

namespace simclock::scenario::compose {

// Each guest has a disk of its own, so what one writes can reach another only as a copy, once the first has finished.
class Sharing {
 public:
  struct Use {
    Service* service;
    Field written;
    std::string target;
    bool writes;
  };

  explicit Sharing(std::span<const Service> services);

  void add_volume(const std::string& name, const Use& use);
  void add_folder(const std::filesystem::path& folder, const Use& use);
  void add_file(const std::filesystem::path& file, const Use& use);

  // Once all services have their mounts: refuses what cannot work, and gives a `copy` to each mount that follows a
  // writer.
  void settle(KeyRules& rules);

 private:
  using Uses = std::vector<Use>;
  enum class Turns : uint8_t { kClash, kHandOn };

  // Those that have completed before it starts.
  const std::set<const Service*>& finished_before(const Service* service);
  bool comes_before(const Use& one, const Use& other) { return finished_before(other.service).contains(one.service); }
  // A writer among the first, and a use by another guest among the second. Null if there are none.
  std::pair<const Use*, const Use*> clash(const Uses& writers, const Uses& others, Turns turns);
  void refuse_if_shared(const std::string& what, const Uses& writers, const Uses& others, Turns turns);
  void hand_on(const std::string& what, const Uses& uses);

  std::map<std::string, const Service*> services_;
  std::map<const Service*, std::set<const Service*>> finished_before_;
  std::map<std::string, Uses> volumes_;
  std::map<std::filesystem::path, Uses> folders_;  // So each comes just before those inside it.
  std::map<std::filesystem::path, Uses> files_;
};

// Docker fills a volume from the first image that has files there, so the copy hides those of later images. Call it
// once the services have their mounts and images.
void fill_volumes_only_once(std::span<Service> services);

}  // namespace simclock::scenario::compose
