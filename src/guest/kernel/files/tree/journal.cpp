#include "guest/kernel/files/tree/journal.h"

#include "base/overloaded.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

void Journal::note_entry(StoredDirectory& folder, std::string_view name, std::shared_ptr<Node> before) {
  if (folder.is_at_risk()) {
    changes_.emplace_back(EntryChange{folder.shared_as<StoredDirectory>(), std::string(name), std::move(before)});
    folder.volume().schedule_write_back();
  }
}

void Journal::note_attributes(Node& node) {
  if (node.is_at_risk()) {
    changes_.emplace_back(AttributeChange{node.shared_from_this(), node.attributes()});
    node.volume().schedule_write_back();
  }
}

void Journal::roll_back() {
  for (; !changes_.empty(); changes_.pop_back()) {
    std::visit(Overloaded{[](EntryChange& change) { change.folder->set_entry(change.name, change.before); },
                          [](AttributeChange& change) { change.node->restore_attributes(change.before); }},
               changes_.back());
  }
}

}  // namespace simclock::kernel
