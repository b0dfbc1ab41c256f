#pragma once

#include <deque>
#include <functional>

#include "core/transport/sync/fake_node.h"
#include "core/transport/sync/repair.h"

namespace emberline::testing {

// Repair alone, on a grid where a node has 12 neighbours and about 14 chances a second to send. Links lose
// 30%, and nothing collides: the channel is the transport's concern. A connected quarter of the nodes
// forward.
class RepairMesh {
public:
    RepairMesh(int width, int height, Seed seed = Seed{1});

    [[nodiscard]] std::size_t size() const { return members_.size(); }
    [[nodiscard]] FakeNode& node(std::size_t place) { return members_.at(place).node; }
    [[nodiscard]] bool all(const std::function<bool(const FakeNode&)>& holds) const;

    // Gives the nodes for which `is_present` holds a commit point and a log of these entries.
    void write_log(const std::vector<Bytes>& entries, const std::function<bool(std::size_t)>& is_present);
    void set_deaf(std::size_t place, bool deaf) { members_.at(place).deaf = deaf; }
    void set_hello_interval(Duration interval) { hello_interval_ = interval; }

    void run_for(Duration span);
    // False if some node still fails the test after `limit`.
    [[nodiscard]] bool run_until_all(Duration limit, const std::function<bool(const FakeNode&)>& holds);
    // The frames sent for this purpose since the last call.
    std::size_t take_count(Purpose purpose);

private:
    struct Member {
        Member(NodeId id, Instant now) : node(id), repair(node.context(now)) {}
        FakeNode node;
        Repair repair;
        std::vector<std::size_t> neighbours;
        bool deaf = false;
    };

    void run_slot();
    void broadcast(const Member& sender, ByteView packet);

    Random random_;
    Instant now_;
    Duration hello_interval_ = std::chrono::seconds{20};
    std::deque<Member> members_;
    std::map<Purpose, std::size_t> counts_;
};

}  // namespace emberline::testing
