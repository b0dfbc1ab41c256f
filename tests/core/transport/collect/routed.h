#pragma once

#include "core/transport/collect/routes.h"
#include "core/transport/live/hearing.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {

// A relay's routes, in a view with three voters and three consoles.
struct Routed {
    static constexpr NodeId self{1};

    Routed() {
        node.view.voter_indexes = {NodeId{100}, NodeId{101}, NodeId{102}};
        node.view.source_indexes = {NodeId{200}, NodeId{201}, NodeId{202}};
        node.known.sources.resize(3);
        node.known.held.resize(3);
    }

    // A neighbour that hears this node and `others` says hello.
    NeighbourIndex meet(NodeId id, const std::vector<Way>& ways, const std::vector<NodeId>& others = {},
                        bool mobile = false) {
        Hello hello{.mobile = mobile, .links = {strong_link(self, {})}};
        for (const NodeId other : others) {
            hello.links.push_back(strong_link(other, {}));
        }
        const NeighbourIndex index = hear_hello_from(neighbours, id, hello);
        routes.hear(index, {{ways.begin(), ways.end()}});
        return index;
    }

    // Likewise, at that time, with its ways to the consoles too.
    NeighbourIndex meet_at(Instant now, NodeId id, const Ways& ways) {
        const NeighbourIndex index = neighbours.hear(now, {id, BootId{1}, 0, 1}, 0, 30).index;
        neighbours.hear_hello(index, {.links = {strong_link(self, {})}});
        routes.hear(index, ways);
        routes.refresh();
        std::ignore = routes.announce();
        return index;
    }

    testing::FakeNode node{self};
    Neighbours neighbours{self, false};
    Routes routes{neighbours, node, false};
};

}  // namespace emberline
