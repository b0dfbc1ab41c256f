// What a reader is told of a command that reaches it late.
#include "sim/stories.h"

namespace emberline {
namespace {

TEST(ExpiryStory, ALateCommandShowsItsAgeAndIsExpiredOnlyIfItsSenderNamedATime) {
    Mesh mesh{field(line_of(5), 1)};
    warm_up(mesh);
    mesh.cut(FaultKind::partition, {node(5)});
    mesh.submit(node(1), Submission{.payload = {'o', 'p', 'e', 'n'}, .expiry_travels = true});
    mesh.submit(node(1), Submission{.payload = {'c', 'l', 'o', 's', 'e'}});
    mesh.run_for(10min);
    mesh.heal();
    ASSERT_TRUE(mesh.run_until([&] { return mesh.delivered_count(node(5)) == 2; }, 2min));
    mesh.call(node(5), [](Node& gate, Instant now) {
        for (const LogIndex index : {1U, 2U}) {
            const Entry entry = gate.entry(index).value();
            const Freshness freshness = gate.freshness(now, entry);
            EXPECT_GE(freshness.age, 10min);
            EXPECT_TRUE(freshness.catch_up);
            EXPECT_EQ(freshness.expiry, index == 1 ? Expiry::expired : Expiry::live);
        }
    });
}

}  // namespace
}  // namespace emberline
