// A host that follows a console's updates is told what one that asks is.
#include "sim/stories.h"

namespace emberline {
namespace {

TEST(UpdateStory, AtAConsoleWithAGapNoUpdateSaysAcceptedTooSoon) {
    Mesh mesh{field(yard_of(8), 2)};
    warm_up(mesh);
    mesh.crash(node(2));
    for (int count = 0; count < 600; ++count) {
        mesh.submit(node(1), Submission{.payload = Bytes(200, '.'), .expiry = std::nullopt});
    }
    mesh.run_for(60s);
    mesh.boot(node(2));
    const Mesh::Label label = mesh.submit(node(2), "close gate 7");
    const Mesh::Submitted& command = mesh.submitted().at(label);
    ASSERT_TRUE(mesh.run_until([&] { return command.accepted_at.has_value(); }, 60s));
    EXPECT_TRUE(command.progress.index);
}

}  // namespace
}  // namespace emberline
