// A power cut takes an accepted command from every card but its console's, and that console is late.
#include "sim/stories.h"

namespace emberline {
namespace {

TEST(ForgetfulCardStory, TheLateConsoleRaisesAnAlarmAndTheMeshGoesOn) {
    Mesh mesh{field(yard_of(16), 2)};
    warm_up(mesh);
    mesh.run_for(20s);
    const NodeId late = node(2);
    const auto is_accepted = [&](NodeId console, const std::string& text) {
        const Mesh::Label command = mesh.submit(console, text);
        return mesh.run_until([&] { return mesh.submitted().at(command).accepted_at.has_value(); }, 90s);
    };
    const Agreement before = mesh.host(late).agreement();
    std::map<NodeId, decltype(SimulatedDisk::folder)> cards;
    for (const NodeId one : mesh.nodes()) {
        cards[one] = mesh.host(one).disk().folder;
    }
    cards.erase(late);
    ASSERT_TRUE(is_accepted(late, "close"));
    mesh.run_for(1s);
    std::ranges::for_each(mesh.nodes(), [&](NodeId one) { mesh.crash(one); });
    mesh.host(late).agreement() = before;
    for (const auto& [one, card] : cards) {
        mesh.host(one).disk().folder = card;
        mesh.boot(one);
    }
    ASSERT_TRUE(is_accepted(node(1), "open"));

    mesh.boot(late);
    EXPECT_FALSE(is_accepted(late, "close again"));
    EXPECT_THAT(mesh.status(late).alarms, testing::Not(IsEmpty()));
    EXPECT_THAT(mesh.status(node(1)).alarms,
                testing::Contains(testing::HasSubstr("takes nothing from node 2,")));
    EXPECT_TRUE(is_accepted(node(1), "stop"));
}

}  // namespace
}  // namespace emberline
