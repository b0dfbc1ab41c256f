#include "core/transport/plan/cut_search.h"

#include <cmath>

namespace emberline {

namespace {

constexpr float room_min = 0.01F;  // frames a cycle. It bounds the paths of one flow

// Its vertices are the nodes, and then each frame of a cycle, which lies between its sender and its
// listeners.
class FlowNetwork {
public:
    FlowNetwork(const FieldModel& field, const Coverage& coverage, float rate)
        : nodes_(field.size()), vertices_(field.nodes.size()) {
        for (int node = 0; node < nodes_; ++node) {
            vertices_[node].supply = field.nodes[node].share * rate;
            for (SlotSet left = field.nodes[node].is_served ? coverage.slots()[node] : 0; left != 0;
                 left &= left - 1) {
                add_frame(field, coverage, node, std::countr_zero(left));
            }
        }
    }

    // Nothing if that much gets there. Otherwise the least set that holds it back.
    NodeSet fill(int sink, float wanted, float widening) {
        for (const int edge : vertices_[sink].edges) {
            edges_[edge ^ 1].room *= (edge & 1) != 0 ? widening : 1;
        }
        NodeSet tight;
        while (wanted >= room_min && tight.empty()) {
            if (const std::optional<int> source = search_from(sink)) {
                wanted -= push(*source, sink, wanted);
            } else {
                std::ranges::copy_if(queue_, std::back_inserter(tight),
                                     [&](int vertex) { return vertex < nodes_; });
            }
        }
        vertices_[sink].supply = INFINITY;
        std::ranges::sort(tight);
        return tight;
    }

    [[nodiscard]] std::uint64_t work() const { return work_; }

private:
    // An edge has an even index, and its reverse the next.
    struct Edge {
        int to = 0;
        float room = 0;
    };
    struct Vertex {
        std::vector<int> edges;
        float supply = 0;
        int search = 0;  // the last that reached it
        int onward = 0;  // the edge from it towards that search's sink
    };

    void join(int from, int to, float room) {
        vertices_[from].edges.push_back(static_cast<int>(edges_.size()));
        edges_.push_back({to, room});
        vertices_[to].edges.push_back(static_cast<int>(edges_.size()));
        edges_.push_back({from, 0});
        work_ += 8;
    }

    void add_frame(const FieldModel& field, const Coverage& coverage, int sender, int slot) {
        const auto frame = static_cast<int>(vertices_.size());
        vertices_.emplace_back();
        float miss = 1;
        for (const int back : field.nodes[sender].links_in) {
            const int index = field.links[back].back;
            const FieldModel::Link& link = field.links[index];
            if (const float chance = link.delivery * coverage.chance(index, slot);
                chance > 0 && field.nodes[link.to].is_served) {
                join(frame, link.to, chance);
                miss *= 1 - chance;
            }
        }
        join(sender, frame, 1 - miss);
    }

    // The nearest vertex with a supply that can still send to the sink.
    std::optional<int> search_from(int sink) {
        vertices_[sink].search = ++searches_;
        queue_.assign(1, sink);
        for (std::size_t next = 0; next < queue_.size(); ++next) {
            const Vertex& vertex = vertices_[queue_[next]];
            if (vertex.supply >= room_min) {
                return queue_[next];
            }
            work_ += vertex.edges.size();
            for (const int edge : vertex.edges) {
                Vertex& before = vertices_[edges_[edge].to];
                if (before.search != searches_ && edges_[edge ^ 1].room >= room_min) {
                    before.search = searches_;
                    before.onward = edge ^ 1;
                    queue_.push_back(edges_[edge].to);
                }
            }
        }
        return std::nullopt;
    }

    float push(int source, int sink, float wanted) {
        float flow = std::min(wanted, vertices_[source].supply);
        for (int vertex = source; vertex != sink; vertex = edges_[vertices_[vertex].onward].to) {
            flow = std::min(flow, edges_[vertices_[vertex].onward].room);
        }
        for (int vertex = source; vertex != sink; vertex = edges_[vertices_[vertex].onward].to) {
            edges_[vertices_[vertex].onward].room -= flow;
            edges_[vertices_[vertex].onward ^ 1].room += flow;
        }
        vertices_[source].supply -= flow;
        return flow;
    }

    int nodes_;
    std::vector<Vertex> vertices_;
    std::vector<Edge> edges_;
    std::vector<int> queue_;
    int searches_ = 0;
    std::uint64_t work_ = 0;
};

// The served nodes, outwards from a random one. Each then has sources beside it, so its flow is short.
std::vector<int> outwards(const FieldModel& field, Random& random) {
    std::vector<int> order;
    std::vector<bool> seen(field.nodes.size());
    const auto reach = [&](int node) {
        if (field.nodes[node].is_served && !seen[node]) {
            seen[node] = true;
            order.push_back(node);
        }
    };
    for (auto node = random.below(field.size()); order.empty(); ++node) {
        reach(static_cast<int>(node % field.size()));
    }
    for (std::size_t next = 0; next < order.size();) {
        for (const int link : field.nodes[order[next++]].links_in) {
            reach(field.links[link].from);
        }
    }
    return order;
}

}  // namespace

TightSets find_tight_sets(const FieldModel& field, const Coverage& coverage, float rate, float widening,
                          std::uint64_t work_max, Random& random) {
    FlowNetwork network{field, coverage, rate};
    TightSets tight;
    SetAllowance allowance{field};
    for (const int sink : outwards(field, random)) {
        if (network.work() > work_max) {
            break;
        }
        if (NodeSet set = network.fill(sink, rate, widening); set.size() > 1 && allowance.admits(set)) {
            tight.sets.push_back(std::move(set));
        }
    }
    tight.work = network.work();
    return tight;
}

}  // namespace emberline
