#pragma once

#include "core/transport/collect/routes.h"
#include "core/transport/live/hearing.h"
#include "core/transport/sync/fake_node.h"

namespace emberline {

// A relay's routes, in a view with three voters.
struct Routed {
    static constexpr NodeId self{1};

    Routed() { node.view.voter_indexes = {NodeId{100}, NodeId{101}, NodeId{102}}; }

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

    testing::FakeNode node{self};
    Neighbours neighbours{self, false};
    Routes routes{neighbours, node, false};
};

}  // namespace emberline
