// A relay that lies about what it has heard. A node believes whoever has the mesh's key.
#include <gtest/gtest.h>

#include "core/replica/order/mesh.h"
#include "core/support/log_rig.h"
#include "support/open_bug.h"

namespace emberline::order_test {
namespace {

// One console, a relay with no vote, and nine voters.
class OrderWithAStolenRelay : public testing::Test {
protected:
    static constexpr std::size_t console = 0;
    static constexpr std::size_t stolen = 1;
    static constexpr std::size_t gate = 2;

    void SetUp() override {
        ASSERT_TRUE(mesh.run_until_admitted());
        mesh.run_for(5s);
        ASSERT_FALSE(mesh.order(stolen).membership().voter_index_of(Mesh::id(stolen)));
    }

    // What the relay would tell the gate of a command that only the gate has missed.
    Packet news_for_the_gate() {
        mesh[gate].deaf = true;
        EXPECT_TRUE(mesh.run_until_accepted(mesh.submit(console), 10s));
        mesh.run_for(400ms);
        return mesh[stolen].host->packet();
    }

    void tell_the_gate(const Packet& packet) {
        mesh[gate].host->hear(mesh.now(), packet, {.checkpoint = 0});
        mesh.work(gate);
    }

    Mesh mesh{{.nodes = 11, .consoles = 1, .founders = 9}, Seed{1}};
};

TEST_F(OrderWithAStolenRelay, OpenBugTheThiefCannotSplitTheLog) {
    tell_the_gate(news_for_the_gate());
    ASSERT_EQ(mesh[gate].host->state().log.size(), 1U);

    Packet lie = news_for_the_gate();
    Message other = *lie.messages.back();
    BitWriter body;
    body.bits(mesh.witness().submitted(Mesh::id(console)), 16);
    other.body = std::move(body).take();
    lie.messages.back() = std::make_shared<const Message>(other);
    bool is_split = false;
    try {
        tell_the_gate(lie);
    } catch (const Violation&) {
        is_split = true;
    }
    expect_open_bug([&] { EXPECT_FALSE(is_split); });  // known issue: stolen-unit
}

TEST(LogWithAStolenRelay, TheThiefCannotStopANodeWithAFalseHash) {
    constexpr NodeId stolen{9};
    LogRig gate;
    gate.grow_to(5);
    const LogPosition tip = gate.log->tip();
    gate.log->hear_tip(stolen, tip);
    ASSERT_FALSE(gate.log->is_halted());
    gate.log->hear_tip(stolen, {tip.index, ~tip.hash});
    EXPECT_FALSE(gate.log->is_halted());
}

}  // namespace
}  // namespace emberline::order_test
