#include "core/transport/sync/repair_mesh.h"

#include <gtest/gtest.h>

#include <utility>

namespace emberline::testing {

namespace {
constexpr double loss = 0.3;
constexpr double chance_to_send = 0.125;
constexpr int reach = 2;
}  // namespace

RepairMesh::RepairMesh(int width, int height, Seed seed) : random_(seed) {
    for (int place = 0; place < width * height; ++place) {
        Member& member = members_.emplace_back(static_cast<NodeId>(place + 1), now_);
        member.repair.gossip().set_forwarder(place % width % 2 == 0 && place / width % 2 == 0);
        for (int other = 0; other < width * height; ++other) {
            const int distance =
                std::abs(place % width - other % width) + std::abs(place / width - other / width);
            if (other != place && distance <= reach) {
                member.neighbours.push_back(static_cast<std::size_t>(other));
                member.repair.hear_summary(now_, static_cast<NodeId>(other + 1), {});
            }
        }
    }
}

bool RepairMesh::all(const std::function<bool(const FakeNode&)>& holds) const {
    return std::ranges::all_of(members_, holds, &Member::node);
}

void RepairMesh::write_log(const std::vector<Bytes>& entries,
                           const std::function<bool(std::size_t)>& is_present) {
    for (std::size_t place = 0; place < size(); ++place) {
        if (is_present(place)) {
            for (LogIndex index = 0; const Bytes& entry : entries) {
                node(place).entries[++index] = entry;
            }
            node(place).advance_to(entries.size());
        }
    }
}

void RepairMesh::run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end;) {
        run_slot();
    }
}

bool RepairMesh::run_until_all(Duration limit, const std::function<bool(const FakeNode&)>& holds) {
    for (const Instant end = now_ + limit; now_ < end && !all(holds);) {
        run_slot();
    }
    return all(holds);
}

std::size_t RepairMesh::take_count(Purpose purpose) {
    return std::exchange(counts_[purpose], 0);
}

void RepairMesh::run_slot() {
    now_ += stamp_tick;
    for (Member& member : members_) {
        if (random_.chance(chance_to_send) && member.repair.poll(now_) != Urgency::none) {
            BitWriter packet;
            ++counts_[member.repair.compose(now_, packet)];
            broadcast(member, packet.bytes());
        } else if (random_.below(hello_interval_ / stamp_tick) == 0) {
            broadcast(member, {});
        }
    }
}

void RepairMesh::broadcast(const Member& sender, ByteView packet) {
    const NodeId id = sender.node.config.id;
    for (const std::size_t place : sender.neighbours) {
        Member& listener = members_[place];
        if (listener.deaf || random_.chance(loss)) {
            continue;
        }
        listener.repair.hear_summary(now_, id, sender.repair.summary());
        if (!packet.empty()) {
            BitReader in(packet);
            EXPECT_TRUE(listener.repair.hear(now_, id, in));
            EXPECT_LT(in.bits_left(), 8);
        }
    }
}

}  // namespace emberline::testing
