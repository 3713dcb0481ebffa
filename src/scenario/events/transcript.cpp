#include "scenario/events/transcript.h"

#include <boost/algorithm/string/replace.hpp>
#include <utility>

#include "scenario/document/yaml_writer.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// No scenario's text holds a zero byte.
std::string stand_in_for(const std::string& name) { return '\0' + name + '\0'; }

void put_back_templates(DocumentNode& node) {
  boost::replace_all(node.text, "{{", "{{'{{'}}");
  for (const std::string name : {"name", "ip"}) {
    boost::replace_all(node.text, stand_in_for(name), "{{" + name + "}}");
  }
  node.is_literal = false;
  std::ranges::for_each(node.children, put_back_templates);
}

}  // namespace

DocumentNode Transcript::node_for(const std::string& key, const Targets& targets) const {
  DocumentNode list = list_of_nodes(key);
  for (std::string& name : guest_list_.names_for(targets.guests)) {
    list.children.push_back(literal_node("", std::move(name)));
  }
  for (const PickId pick : targets.picks) {
    const Watch& watch = scenario_.watches[scenario_.picks[pick].watch];
    list.children.push_back(
        map_of_nodes("", {literal_node("last_printed", watch.pattern), node_for("among", {watch.among})}));
  }
  if (list.children.size() != 1 || key.empty()) {
    return list;
  }
  list.children.front().key = key;
  return std::move(list.children.front());
}

DocumentNode Transcript::node_for_routers(const std::string& key, const std::vector<RouterId>& routers) const {
  DocumentNode list = list_of_nodes(key);
  for (const RouterId router : routers) {
    list.children.push_back(literal_node("", scenario_.network.routers[router]));
  }
  return list;
}

DocumentNode Transcript::copy_of(const Field& field) {
  if (!field.is_map() && !field.is_list()) {
    return literal_node(field.key(), field.text());
  }
  DocumentNode copy{.kind = field.node().kind, .key = field.key()};
  for (const DocumentNode& child : field.node().children) {
    if (field.is_list() || child.kind != DocumentNode::Kind::kNull) {
      copy.children.push_back(copy_of({child, field.scope()}));
    }
  }
  return copy;
}

DocumentNode Transcript::copy_of_command(const Field& command) {
  Scope scope(command.scope());
  for (const std::string name : {"name", "ip"}) {
    scope.define(name, stand_in_for(name));
  }
  DocumentNode copy = copy_of(command.within(scope));
  put_back_templates(copy);
  return copy;
}

void Transcript::add(const std::string& key, Duration time) { add(literal_node(key, format_exactly(time))); }

void Transcript::end_occurrence() try {
  const DocumentNode event = map_of_nodes("", std::exchange(entries_, {}));
  if (lines_) {
    *lines_ += "- " + write_yaml(event, 0);
  }
} catch (const InputError&) {
  lines_.reset();
}

std::optional<std::string> Transcript::text() const {
  return !lines_ ? lines_ : lines_->empty() ? "events: []\n" : "events:\n" + *lines_;
}

}  // namespace simclock::scenario
