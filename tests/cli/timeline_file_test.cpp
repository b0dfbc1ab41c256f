#include "cli/timeline/timeline_file.h"

#include <gmock/gmock.h>

#include "bundle/private_files.h"
#include "support/scratch_folder.h"

namespace emberline {
namespace {

using testing::HasSubstr;

TEST(TimelineFile, ALongPageGoesOnInOthersThatEachNameTheGaps) {
    const ScratchFolder folder;
    TimelineFile file{folder / "review.html", 1000};
    for (const char letter : std::string{"abcde"}) {
        file.add({.kind = "command", .text = std::string(600, letter)}, {});
    }
    file.finish(MeshId{1}, {"A logbook is missing."});
    ASSERT_EQ(file.names(), (std::vector<std::string>{folder / "review.html", folder / "review-2.html",
                                                      folder / "review-3.html"}));
    const std::string second = read_small_file(folder / "review-2.html");
    EXPECT_THAT(second, testing::AllOf(HasSubstr(R"({"rows":[[)"), HasSubstr("cccc"), HasSubstr("dddd"),
                                       HasSubstr("A logbook is missing."), HasSubstr("part 2 of 3")));
    EXPECT_THAT(second, testing::Not(testing::AnyOf(HasSubstr("bbbb"), HasSubstr("eeee"))));
}

}  // namespace
}  // namespace emberline
