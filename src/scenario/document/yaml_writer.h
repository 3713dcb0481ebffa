#pragma once

#include <string>
#include <vector>

#include "scenario/document/node.h"

namespace simclock::scenario {

// For trees that are to be written. No {{ in the text starts a template.
DocumentNode literal_node(std::string key, std::string text);
DocumentNode list_of_nodes(std::string key, std::vector<DocumentNode> items = {});
DocumentNode map_of_nodes(std::string key, std::vector<DocumentNode> entries = {});

// YAML that reads back as this map. Lists and maps that are `block_depth` or more below it each take one line.
// Throws InputError for text that is not UTF-8.
std::string write_yaml(const DocumentNode& map, int block_depth);

// A scenario as people write one, with a line for each event.
std::string write_scenario(const DocumentNode& root);

}  // namespace simclock::scenario
