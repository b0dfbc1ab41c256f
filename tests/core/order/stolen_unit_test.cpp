// A relay that lies about what it has heard. Ordering believes whoever has the mesh's key.
#include <gtest/gtest.h>

#include "core/order/mesh.h"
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

    void tell(std::size_t node, const Packet& packet) {
        mesh[node].host->hear(mesh.now(), packet, {.checkpoint = 0});
        mesh.work(node);
    }

    // All the while, the relay tells everyone that the console has stamped so many more messages.
    bool accepts_a_command(std::uint64_t invented) {
        const Serial command = mesh.submit(console);
        return mesh.run_until(2min, [&] {
            Packet packet = mesh[stolen].host->packet();
            for (Watermark& source : packet.watermarks.sources) {
                source.clock += invented > 0 ? 1s / stamp_tick : 0;
                source.count += invented;
            }
            for (std::size_t node = gate; node < mesh.size(); ++node) {
                tell(node, packet);
            }
            return mesh.witness().is_accepted(command);
        });
    }

    Mesh mesh{{.nodes = 11, .consoles = 1, .founders = 9}, Seed{1}};
};

TEST_F(OrderWithAStolenRelay, OpenBugItCannotSplitTheLog) {
    tell(gate, news_for_the_gate());
    ASSERT_EQ(mesh[gate].host->state().log.size(), 1U);

    Packet lie = news_for_the_gate();
    Message other = *lie.messages.back();
    BitWriter body;
    body.bits(mesh.witness().submitted(Mesh::id(console)), 16);
    other.body = std::move(body).take();
    lie.messages.back() = std::make_shared<const Message>(other);
    expect_open_bug([&] { EXPECT_NO_THROW(tell(gate, lie)); });
}

TEST_F(OrderWithAStolenRelay, OpenBugItCannotStopTheLog) {
    ASSERT_TRUE(accepts_a_command(0));
    const bool goes_on = accepts_a_command(1);
    expect_open_bug([&] { EXPECT_TRUE(goes_on); });
}

}  // namespace
}  // namespace emberline::order_test
