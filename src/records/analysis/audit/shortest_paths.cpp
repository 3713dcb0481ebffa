#include "records/analysis/audit/shortest_paths.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <numeric>
#include <queue>
#include <utility>

namespace simclock::records {

ShortestPaths::Graph::Graph(uint32_t routers, const std::vector<Link>& links)
    : starts(routers + 1), steps(2 * links.size()) {
  for (const Link& link : links) {
    ++starts[link.a];
    ++starts[link.b];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  for (const Link& link : links) {
    steps[--starts[link.a]] = {link.b, link.length};
    steps[--starts[link.b]] = {link.a, link.length};
  }
}

ShortestPaths::ShortestPaths(uint32_t routers, const std::vector<Link>& links) : nodes_(routers) {
  const Graph graph(routers, links);
  const std::vector<uint32_t> ranked = find_blocks(graph);
  separate_blocks(ranked, links);
  std::vector<int64_t> from_head(blocks_.starts.size());
  std::unordered_map<size_t, uint32_t> turns;
  for (const uint32_t router : ranked) {
    Node& node = nodes_[router];
    const auto steps = graph.from(router);
    node.turn = turns.try_emplace(boost::hash_range(steps.begin(), steps.end()), node.rank).first->second;
    if (node.depth > 0) {
      if (node.block == router) {
        std::ranges::copy(search(router, place_of_head(router)), &from_head[place_of_head(router)]);
      }
      node.from_root = nodes_[node.head].from_root + from_head[node.place];
    }
  }
}

// By Hopcroft and Tarjan: a router starts a block if no link from it or its descendants leads above its parent.
std::vector<uint32_t> ShortestPaths::find_blocks(const Graph& graph) {
  std::vector<uint32_t> ranked;
  std::vector<uint32_t> parents(nodes_.size());
  std::vector<uint32_t> lowest(nodes_.size());
  std::vector<uint32_t> next_steps = graph.starts;
  const auto enter = [&](uint32_t router, uint32_t parent) {
    ranked.push_back(router);
    nodes_[router].rank = lowest[router] = ranked.size();
    parents[router] = parent;
    return router;
  };
  for (uint32_t root = 0; root < nodes_.size(); ++root) {
    if (nodes_[root].rank != 0) {
      continue;
    }
    for (uint32_t at = enter(root, root); at != root || next_steps[at] < graph.starts[at + 1];) {
      if (next_steps[at] == graph.starts[at + 1]) {
        lowest[parents[at]] = std::min(lowest[parents[at]], lowest[at]);
        at = parents[at];
      } else if (const uint32_t next = graph.steps[next_steps[at]++].first; nodes_[next].rank == 0) {
        at = enter(next, at);
      } else {
        lowest[at] = std::min(lowest[at], nodes_[next].rank);
      }
    }
  }
  for (const uint32_t router : ranked) {
    Node& node = nodes_[router];
    const Node& parent = nodes_[parents[router]];
    const bool starts_block = lowest[router] >= parent.rank;
    node.block = starts_block ? router : parent.block;
    node.far_head = node.head = starts_block ? parents[router] : parent.head;
    ++nodes_[node.block].block_size;
    if (const Node& head = nodes_[node.head]; node.head != router) {
      const Node& far = nodes_[head.far_head];
      node.depth = head.depth + 1;
      node.far_head = head.depth - far.depth == far.depth - nodes_[far.far_head].depth ? far.far_head : node.head;
    }
  }
  return ranked;
}

void ShortestPaths::separate_blocks(const std::vector<uint32_t>& ranked, std::vector<Link> links) {
  std::vector<uint32_t> next_places(nodes_.size());
  uint32_t places = 0;
  for (const uint32_t router : ranked) {
    Node& node = nodes_[router];
    if (node.block == router) {
      next_places[router] = places + 1;
      places += node.block_size;
    }
    node.place = next_places[node.block]++;
  }
  for (Link& link : links) {
    const auto [upper, lower] = std::ranges::minmax(nodes_[link.a], nodes_[link.b], {}, &Node::rank);
    link.a = upper.block == lower.block ? upper.place : place_of_head(lower.block);
    link.b = lower.place;
  }
  blocks_ = Graph(places, links);
}

std::vector<int64_t> ShortestPaths::search(uint32_t block, uint32_t from_place) const {
  using Entry = std::pair<int64_t, uint32_t>;
  const uint32_t first = place_of_head(block);
  std::vector<int64_t> distances(nodes_[block].block_size, INT64_MAX);
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> open;
  for (open.emplace(distances[from_place - first] = 0, from_place); !open.empty();) {
    const auto [distance, place] = open.top();
    open.pop();
    if (distance > distances[place - first]) {
      continue;
    }
    for (const auto& [next, length] : blocks_.from(place)) {
      if (distance + length < distances[next - first]) {
        open.emplace(distances[next - first] = distance + length, next);
      }
    }
  }
  return distances;
}

std::optional<int64_t> ShortestPaths::distance(uint32_t from, uint32_t to, Searches& searches) const {
  const Node* a = &nodes_[from];
  const Node* b = &nodes_[to];
  const int64_t through_root = a->from_root + b->from_root;
  const uint32_t depth = std::min(a->depth, b->depth);
  for (const Node** end : {&a, &b}) {
    while ((*end)->depth > depth) {
      *end = &nodes_[nodes_[(*end)->far_head].depth >= depth ? (*end)->far_head : (*end)->head];
    }
  }
  while (a->block != b->block) {
    if (a->depth == 0) {
      return std::nullopt;
    }
    const auto step = nodes_[a->far_head].block != nodes_[b->far_head].block ? &Node::far_head : &Node::head;
    a = &nodes_[a->*step];
    b = &nodes_[b->*step];
  }
  if (a == b) {
    return through_root - 2 * a->from_root;
  }
  auto& [source, distances] = searches.last[a->block];
  const uint32_t first = place_of_head(a->block);
  if (const uint32_t last = std::exchange(source, a->place); last != source) {
    // Two routers with the same neighbours are equally far from all others.
    if (!distances.empty() && std::ranges::equal(blocks_.from(last), blocks_.from(source))) {
      std::swap(distances[last - first], distances[source - first]);
    } else {
      distances = search(a->block, source);
      searches.routers_searched += distances.size();
    }
  }
  return through_root - a->from_root - b->from_root + distances[b->place - first];
}

}  // namespace simclock::records
